# offers-1: while no router reported, a revision that blocks the routers was proven

An independent model tester found this gap in the fix of successors-2, on real processes. 3 of 4 working replicas were retired.

**Cause.** A revision was suspected only while a router was known to dial it, so missing information counted as success.

**Fix.** No replica is proven until it, or another of its revision, has a link. Only the verdict of a failed boot still needs a dialing router.

**Test.** `test_absence_of_routers_proves_no_revision_that_blocks_them` in tests/controller/test_unreachable_zones.py.

**Cost.** A rollout waits while no router runs.
