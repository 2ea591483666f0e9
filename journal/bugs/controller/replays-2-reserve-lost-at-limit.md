# replays-2: a short spot stockout removes the reserve for the loss of a cloud (open)

**Found by.** An independent model tester.

**Symptom.** With a floor of 4, three clouds and `max_replicas` 6, two clouds lacked spot for 20 s. The fleet became 4/1/1 and stayed so, with status `healthy`.
Killing the largest cloud left 2 replicas. With `max_replicas` 7 it stayed at 4/2/1. The offline simulator gives the same fleets, and keeps the reserve with 8.

**Cause.** `Planner._meet_floor` first meets the requirements on spot alone, which puts a whole floor in the one cloud that sells it. The on-demand pass then lacks
slots. `_free_slots_for_regions` frees slots for `min_regions`, but never for a cloud's loss.

**Fix.** None was attempted. Limiting a cloud's spot replicas to `max_replicas` minus the floor would prevent it, but may fill the fleet with on-demand machines
that then have no slot for their spot successors. Retiring the largest cloud's surplus would also repair a fleet that is already concentrated.

**Test.** `tests/policy/test_cloud_reserve.py` is expected to fail with `max_replicas` 6, and passes with 8.
