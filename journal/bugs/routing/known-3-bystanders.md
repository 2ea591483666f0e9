# Healthy requests failed with one that crashes engines

**Found.** The project's journal recorded it, and an independent model tester reproduced it. Requests that were as new as the
crashing one, and followed it to its second replica, got `engine_failed`.

**Cause.** Both crashes came before their first token, so they looked the same.

**Fix.** Such suspects are resumed on different replicas, and wait for one for up to half the TTFT target. If several still share
the second crash, each gets a third attempt. Idle engines look best to the balancer, and their hang shows only at the next probe. So after two hangs
or deaths, a request without a token goes to a replica that has generated since its last attempt began, if there is one.
On real processes with three idle engines hung beside a busy one, 1 of 8 requests failed at ce442ee, and none of 8 now, of which four met two hangs.

**Test.** `test_new_requests_beside_one_that_crashes_engines_complete` and
`test_new_request_leaves_idle_engines_that_have_hung_for_one_that_works` in `tests/router/test_resume.py`.

**Cost.** A suspect may wait up to 0.75 s by default, and the crashing request may reach a third engine. Workers do not know each
other's suspects.

**Not kept.** Stopping a request that hangs engines or kills machines at two (known-47). The router sees the same events for a
healthy request that meets two unrelated failures, which must survive. For the same reason, a healthy request that meets three
hung engines on an idle fleet still fails. An expected failure in the same file shows it. Its first three engines behave exactly as those in
`test_request_that_takes_replicas_down_reaches_only_three`, so no rule can pass both.
`tests/router/test_failure_limits.py` has the expected failure for known-47.
