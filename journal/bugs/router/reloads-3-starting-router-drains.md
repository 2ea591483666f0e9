# reloads-3: starting router drains

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** Every starting router told HAProxy to drain it, so a rolling restart could leave no router.

**Cause.** The weight was published before the worker's report changed.

**Fix.** The report itself says whether the worker listens.

**Test.** `test_router_that_does_not_listen_yet_leaves_its_exclusion_to_the_health_check`.

[That fix's entry](callers-2-haproxy-rolling-restart.md) has the costs and earlier attempts.
