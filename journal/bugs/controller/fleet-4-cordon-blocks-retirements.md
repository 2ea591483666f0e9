# fleet-4: after a cordon, nothing was retired

An independent model tester found it on ce442ee. With one of three regions cordoned or sold out, rollouts timed out, and 14
machines ran for a target of 3.

**Cause.** A requirement's deficit was the larger of its replica and region deficits. A permanent region deficit blocked every
removal, and during the cordon it excused a replica deficit.

**Fix.** The two shortfalls are compared separately, before and after the removal. The seeded test of busy fleets then showed that
`even-spread` kept a quota for cordoned zones, so that a cordon never ended, and retired replicas below the demand. Both are
fixed.

**Test.** `test_empty_region_blocks_neither_a_rollout_nor_scale_in` in tests/controller/test_floor_recovery.py, and
tests/controller/test_busy_fleet.py.

**Cost.** `even-spread` no longer rebalances by retiring needed replicas, so it stays uneven until demand or losses change it.
