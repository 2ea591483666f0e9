# replays-2: a short spot stockout removes the reserve for the loss of a cloud

**Found by.** An independent model tester.

**Symptom.** With a floor of 4, three clouds and `max_replicas` 6, two clouds lacked spot for 20 s. The fleet became 4/1/1 and stayed so, with status `healthy`.
Killing the largest cloud left 2 replicas. With `max_replicas` 7 it stayed at 4/2/1. The offline simulator gives the same fleets, and keeps the reserve with 8.

**Cause.** `Planner._meet_floor` first meets the requirements on spot alone, which puts a whole floor in the one cloud that sells it. The on-demand pass then lacks
slots. `_free_slots_for_regions` frees slots for `min_regions`, but never for a cloud's loss.

**Fix.** `policy/cloud_reserve.py` has two parts, and each alone fails.

- The pass that meets the floor on spot alone stops a cloud at `max_replicas` minus the floor, less one slot for a successor where that is possible.
  Alone, it does not repair a fleet that had to fill one cloud because the others sold nothing at all.
- A full fleet without the reserve retires replicas of its largest cloud, 5% at a time, while a smaller cloud sells and the demand and the floor can spare them.
  Alone, it would loop: the spot pass takes the freed slot for the same cloud.

**Remaining cost.** With `max_replicas` exactly at the floor's size, on-demand replicas that restored the reserve have no slot for spot successors, and stay.

**Test.** `tests/policy/test_cloud_reserve.py`.
