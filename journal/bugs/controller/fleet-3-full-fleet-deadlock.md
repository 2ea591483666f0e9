# fleet-3: a full fleet stayed below the floor

An independent model tester found it on ce442ee. A peak filled `max_replicas` during one region's stockout. 181 s after both
ended, 8 replicas ran in one region.

**Cause.** No launch is allowed at the cap, and no retirement was allowed while any deficit existed.

**Fix.** A removal is refused only if it increases a shortfall. A full fleet gives up one replica for each missing region, and
keeps that slot for probes. A rollout at the cap likewise frees a slot when the floor needs each outdated replica, which was a
second deadlock of this kind.

**Test.** `test_full_fleet_regains_a_missing_region` and `test_rollout_at_max_replicas_replaces_the_only_replica_of_a_region` in
tests/controller/test_floor_recovery.py.

**Cost.** At the cap, one replica less serves per missing region for as long as the stockout lasts, even if `max_replicas` equals
the floor. Only a launch call shows whether a region sells, and a call without a free slot could exceed the cap.
