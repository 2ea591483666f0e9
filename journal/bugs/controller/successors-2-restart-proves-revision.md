# successors-2: a restart of the controllers proved a revision that blocks the routers

An independent model tester found this gap in the fix of fleets-7, on real processes. The rollout resumed, and the loss of the old replicas was a total outage.

**Cause.** Only replicas that had started after the process were suspected, so that a restart during a router's fault would record no failed boots.

**Fix.** That condition now applies only to recording a failure. In a process's first 10 s, before routers report, no replica without a link is proven.

**Test.** `test_restart_does_not_prove_a_revision_that_blocks_the_routers` in tests/controller/test_unreachable_zones.py.
