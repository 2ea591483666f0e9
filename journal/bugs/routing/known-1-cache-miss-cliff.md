# known-1 and runs-1: a wave spreads through cache misses (partly fixed)

It came from the project's own journal and documents. After a loss of 26% of a fleet of conversations, 11% of the requests
were refused or late until replacements loaded. An independent model tester saw the same kind on another workload (runs-1), with
a late refusal and 21 admitted requests that failed.

## Measurement

`experiments.routing.simulate` ran conversations at fleet scale 0.03 on 20 replicas, of which 5 got 30 s of notice at 360 s. All
variants are forks of that warm process. The 15 survivors have about the rated streams that the demand needs. With a prefill
100 times as fast, under 0.2% of the requests were bad, against 5 to 8%. So nearly the whole loss exceeded the missing streams.

## Causes

1. On a full fleet, chance puts many replicas above the target of 1.06. Their cached turns moved to replicas that were about
   as full. Those misses took a third of all prefill, which saturated it. A queued request holds a stream, so the queues kept
   the replicas above the target, and the moves never ended.
2. Whenever queues became short, turns also left every replica above its rated streams, which filled the queues again.
3. The fleet's utilization left out queued requests, so shedding began late and long answers ended late.
4. runs-1's failures: a stream without a first token lost its replica while every other queue was above the bound for a
   resume, and was ended at its TTFT target. Its late refusal is probably [known-17](known-17-late-refusal-after-rejection.md).

## Fixes

1. The target applies to the fleet's mean. Below that, a cached turn stays up to 1.25 times the rated streams. A short prompt
   moves for the difference between two replicas, no longer for its own replica's load alone.
2. That rule needs a fleet that is a standard deviation below its rated streams.
3. Queued requests count.
4. Such a stream waits as other resumes do, unless no replica has a free stream. My first version also let it wait for the
   resume budget, for up to 26 s, which an independent model tester found (resumes-7). It fails at its target then, as before.

## Results in virtual time

Bad requests, from 90 s after the notice. Each row is one seed.

| Variant, 5 of 20 lost | Bad | Prefill in use |
| --- | --- | --- |
| Before | 7.5% | 97% |
| **Failed:** fix 1 alone, as in an earlier attempt | 6.5% | 91% |
| **Failed:** no fix 2, but a move must gain 2, 10 or 30 times its prefill time | 6.2%, 4.5%, 4.0% | 86%, 78%, 73% |
| **No gain:** and long answers move first | 4.1% | 75% |
| Fix 1, and no move below 1.25 | 3.5% | 73% |
| **Fixes 1 to 3** | **2.5%** | 71% |

| Other losses | Before | After |
| --- | --- | --- |
| 9 of 41, 30 to 60 s after the notice; none later | 0.8% | 0.8%, with a factor of 30 for fix 2 |
| 10 of 41, 30 to 60 s after the notice | 1.8% | 2.4% |
| 10 of 41, 60 to 120 s after the notice | 5.4%, and rising | **0.15%** |
| 6 of 20, where 7% of the streams are missing | 14.3% | 10.2%, with a factor of 20 for fix 2 |

## Results on real processes

runs-1's kind of workload ran on 8 replicas of 400 streams in two geographies, with uneven origins and mostly tools and reasoning. One
replica got 30 s of notice at 230 s, and another died at 265 s. To fit four cores, engines generated 6 tokens/s, which breaks
`smooth_streams` in both runs. Both were valid, and each ran once, with 94,956 requests.

| | e2c5e91 | With the fixes of known-1, 17, 18 and 28 |
| --- | --- | --- |
| Bad requests | 2,929 | 1,472 |
| Of those, from 300 to 390 s | 1,439 (5.5%) | 209 (0.8%) |
| Interrupted | 10 | 0 |
| Late refusals, and waits past the target | 5 and 35 | 0 and 0 |

Earlier runs gave no comparison. Two with 21 and 12 replicas lacked CPU time, and one of 12 replicas on the old code had too short a
ramp. In one with the fixes, the second loss hit a loading machine: it had 12 bad requests, and held `fast_refusal`.

## Still open

- The lost replicas' conversations must be prefilled again. While the requests of the first minute were refused, the survivors
  used 97 to 99% of their prefill rate, and about 90% throughout the notice. That is missing capacity, although the checker's
  shortfall counts only streams. It explains runs-1's refusals.
- On a fleet with no spare stream, a request also holds its stream during about 0.2 s of queueing, or 2.5% of its time. And turns
  that keep their replica load the fleet less evenly than short prompts do. With 20 streams per replica, 9 to 14% are refused,
  against 12 to 20% before and 5 to 10% with short prompts. Cheaper moves did not lower that.

## Tests

`test_conversations_keep_their_caches_on_a_fleet_that_a_loss_has_filled` in tests/router/test_spare_capacity.py,
`test_conversation_stays_on_a_busy_replica_while_the_fleet_is_nearly_full` in tests/router/test_balancer.py, and
`test_admitted_request_survives_its_replicas_death_while_all_queues_are_long` in tests/router/test_refusal_deadline.py fail without
the fixes. The first file has an expected failure for each open point.

## Cost

On a nearly full fleet, one replica's answers can be up to a quarter slower for a few seconds. Shedding begins a little earlier
while queues are long. A request whose replica died can get its first token up to `stall_timeout_s` late instead of an error.

## Later

The test passes on three seeds since a cached turn's stream limit applies to the fleet's mean ([the decision](../../decisions/priority-limits.md)).
