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
- That guard misses unanswered launches of earlier passes, as [the final check](../measurements/independent-check.md#the-final-check) found live. Cancelling nothing
  while any launch is unanswered changed no offline figure for `overload`, `floor` or `tight`, so it needs a live comparison, and is not applied.
- Launching for the floor one replica at a time, and retiring by a linear search, took 200 and 385 ms for 2,000 replicas on a loaded host. Batches, a heap and a limit of 50 retirements
  per step brought both under 60 ms of CPU time.

## The first cloud to reopen keeps a whole floor

A live `floor` run cost 1.25, with 163 on-demand machines. It had been put down to two clouds answering before the third. The logs
show one: azure's probes succeeded at 600.9 s and it got 82 launches, since no other cloud was selling. A second later aws and gcp
answered and got 41 each, so that the floor survives the loss of azure. That made 40 of azure's machines surplus. The policy would cancel
them, but the reconciler keeps the oldest 80 loading replicas while the floor is missed. They were cancelled at 963 s, once it was back.

| option | cost | floor back at |
| --- | --- | --- |
| keep them (chosen) | 1.245 | 961.7 s; 961.8 s on average with load times drawn again |
| cancel them at 613 s, when every launch was answered | 0.15 less | 965.8 s on average, and 1 to 8 s later in each of 5,000 draws |
| wait for every cloud's probe before buying | not measured | later by the slowest probe: 1 s here, up to the 20 s backoff |

Both savings delay the floor, at a time when every request is refused. In this run the delay would have been within the promise's 60 s.
But the policy compares the times at which slots were created, and a rate limit holds launches back after that: aws's took 11 s. With a slower API,
the same cancellation can break the promise. And there is no cheaper fleet under the present rules: azure's 80 stay because they are the oldest, and
the other clouds need 82 to survive its loss. `test_clouds_that_reopen_later_do_not_delay_the_floor` fails without the reconciler's rule.

Not tried: withdrawing the first cloud's launches that are still queued, about 25 at 602 s.
