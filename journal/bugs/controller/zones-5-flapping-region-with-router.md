# zones-5: a region that flapped together with its router still counted

An independent model tester found this gap in the fix of records-6, on real processes. The floor was missed in 55 of 79 samples.

**Cause.** A silent router in a silent region kept an outage from being recorded. That condition should only prevent terminations.

**Fix.** An outage is recorded if the routers that report lose the replica too. In a region with a router, a flapping replica is retired only for a
rollout or a cordon, because it may be all that serves that router's clients.

**Test.** `test_floor_returns_beside_a_region_that_flaps_together_with_its_router` in tests/controller/test_floor_recovery.py.

**Cost.** Those replicas and their successors are both paid for while the region flaps. At `max_replicas` they keep their slots (known-27).
