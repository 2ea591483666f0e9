# regions-5: replicas were retired at the end of a partition, before a serving router reported

An independent model tester saw it on 18 hosts at 03726a1: 8 of 30 replicas were retired within 3.4 s of the heal.

**Reproduced** in virtual time. A router and its region's agents are cut off for 100 or 330 s. The agents return 0, 6 or 100 s before the
router. All six cases retired replicas.

**Cause.** A silent router's clients show as the replicas' open requests less the routers', summed over 30 s. The replicas that served
them had been silent, so the window held 30 s of "no such clients" when they returned. It also made them count for the target again.

**Fix.** While a router is silent, a replica's return suspends retirements for as long as its silence lasted, up to the 15 s that a
router's own recovery takes. Until the window has turned over, the samples since the return are also compared by themselves.

**Tried first.** Waiting for as long as the silence, up to the whole window of 30 s. That is simpler, but a cordon of a flapping region
then missed its 20 s in `test_floor_returns_beside_a_region_that_flaps_together_with_its_router`.

**Not built.** Retiring nothing while a router and any replica are both silent. A dead router would then stop every rollout of a large
fleet, in which some replica is always silent.

**Test.** tests/controller/health/test_partition_end.py.

**Cost.** Beside a dead router, a retirement waits up to 15 s after each return of a replica, and after a controller's start.
