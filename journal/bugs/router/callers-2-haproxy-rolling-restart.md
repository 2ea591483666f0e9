# Behind HAProxy, a rolling restart refused every request for up to 2 s

**Found.** An independent model tester found it by stopping the second router as soon as the first one's `/readyz` answered.

**Cause.** HAProxy needed two checks, a second apart, to use a router again. A starting router also answered the agent-check with `drain`, which
stayed in force for up to 0.5 s after its start.

**Fix.** HAProxy checks an excluded router every 20 ms, and one success suffices. A router that does not listen yet no longer answers `drain`.
The tester's script completed 809 of 809 requests in three runs.

The first version took a published weight for "listens", but the worker's report is up to 0.2 s older. Another model tester saw `drain` in 116 of 116 starts (reloads-3).
The report itself now says whether the worker listens: none of 40 starts answered `drain`, and 4,966 of 4,966 requests completed.

**Test.** `test_router_that_does_not_listen_yet_leaves_its_exclusion_to_the_health_check` in `tests/router/test_supervisor.py`. For the intervals,
`tests/deploy/test_proxy_endings.py` checks only the configuration's text, since a race of one second cannot be shown reliably.

**Cost.** An excluded router gets up to 50 checks per second from each HAProxy. A window of about 20 ms remains.

**Not kept.** Backup entries without checks, as in the nginx block: with no healthy router, requests would wait at a frozen one instead of getting 503.
