# zones-2: a router's restart during a partition retired the reachable replicas

An independent model tester found this regression in the fix of records-3, on real processes. Two successors were retired 4 s after the only router was killed.

**Cause.** Without a serving router, every zone counted as reachable again.

**Fix.** Only a link, or the end of its replicas, ends a zone's unreachability.

**Test.** `test_restart_of_the_only_router_retires_no_reachable_replica` in tests/controller/test_unreachable_zones.py.

**Cost.** None.
