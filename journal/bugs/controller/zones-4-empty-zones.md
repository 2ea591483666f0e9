# zones-4: successors started in the empty zones of the unreachable region

An independent model tester found this gap in the fix of records-3, on real processes. The floor took several load times.

**Cause.** Only zones with replicas were closed, and the policy prefers empty ones.

**Fix.** A region in which no zone has a link is avoided as a whole, or only probed if `min_regions` needs it.

**Test.** `test_successors_avoid_the_empty_zones_of_an_unreachable_region` in tests/controller/test_unreachable_zones.py.

**Cost.** A fault of a region's only used zone keeps its other zones unused, until 300 s after that zone's last replica.
