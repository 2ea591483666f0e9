# A floor that survives the loss of a cloud

## Problem

80 replicas must stay ready in 3 regions, and a replacement takes 6 minutes. So the survivors of any one cloud's loss must already meet the floor.

## Decision

The floor is a list of requirements, each a count of replicas and of regions within a set of regions: one over all regions, and one over the
regions outside each cloud. Launches fill the smallest cloud first, on spot and then on demand. The same type expresses demand that only
nearby regions can serve. Ranking by price first was rejected on paper: with one cloud slightly cheaper it gives 80 + 40 + 40 replicas, not 3 x 40.

## Mistakes

- **The fleet stayed at 164 after a cloud came back.** Two clouds with 82 each meet every requirement, so nothing moved. While the floor
  sets the fleet's size, each cloud now also gets an equal share, and the fleet returns to 123.
- **Returning to spot delayed recovery.** Markets reopened at 600 s and on-demand began to load. Spot returned a minute later, the count
  one load time ahead was then in surplus, and the on-demand replicas were cancelled. The floor came back at 1,036 s instead of 962 s,
  later than promised. A loading replica is now cancelled only if the floor and the demand are met by replicas that started at most 10 s after it.
  That run's relative cost rose from 0.65 to 0.99, since both generations load at once.
- The first fix did not work: launches of the same pass were counted as held but had no start time, so they looked early. A pass that launches now cancels nothing.
- That guard misses unanswered launches of earlier passes, as [the final check](independent-check.md#the-final-check) found live. Cancelling nothing
  while any launch is unanswered changed no offline figure for `overload`, `floor` or `tight`, so it needs a live comparison, and is not applied.
- Launching for the floor one replica at a time, and retiring by a linear search, took 200 and 385 ms for 2,000 replicas on a loaded host. Batches, a heap and a limit of 50 retirements
  per step brought both under 60 ms of CPU time.
