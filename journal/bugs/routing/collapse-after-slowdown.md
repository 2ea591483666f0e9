# Collapses after an overload or a slowdown

Two were reported: herding on a large fleet, and a live run on 89 replicas with 70% bad requests from a throttle of two routers to its end. That run's host lost up to half of its CPU time.

## The throttle

**It did not reproduce by itself.** 0.3.0 ran live on 22 replicas at 875 requests/s, with two routers at 8% of a core for 100 s. 3.6% of the requests were bad meanwhile, and under 0.2% from 30 s afterwards.
The run was valid, but the host had a load of 10 to 60 on 32 cores, and 4% of steal time. It violated `smooth_streams` and `fast_refusal`.

**A starved host does reproduce the figure.** In [virtual time](../../measurements/goodput.md), replicas that are slow for one second in five made 60 to 70% of the requests bad, on a fleet at 56% of its streams.
So that is the probable cause, though not a proven one. It ended within 5 s of the slowdown.

**Cause.** Streams and cached turns left every slow replica at once. Each move is a miss, and the misses filled all prefill queues. New turns were refused beside free streams.

**Fix.** A stream leaves a slow replica only for an idle queue, and a turn only if another replica can prefill it within 0.3 s. By itself, that took 15,467 bad requests to 2,238, and 22,199 refusals to none.
Letting streams leave for any queue under 0.3 s gave 3,973.

## Herding

Fallbacks took the best of all links, so all workers chose the same replica. They now take the best of 16 random ones. A resume looks at all links only if none of those fits.
The cost is that a new request can be refused while fewer than about a tenth of a worker's replicas have room.

A harness written with the model had shown 12% bad requests that lasted, on 400 replicas and 64 workers. At full scale, [a wave](../../measurements/goodput.md) gave the old code 22 times the bad share that it had at a tenth, and 14 times the rejections per request, which fits herding. That ended 15 s after the last death.
**I could not reproduce a lasting collapse.** On smaller fleets, the old code recovered within 10 s each time:

| Fleet, workers | Trigger | Old: bad, rejections | Sampled |
| --- | --- | --- | --- |
| 272, 26 | Twice the traffic for 5 s | 5,734; 9,709 | |
| 90, 32 in one cell | The same | 6,774; 33,725 | 6,595; 25,702 |
| 132, 32 in one cell | Agents predict no hit for 5 s | 18,060; 28,828 | 20,001; 18,201 |
| 102, 64 | Agents forget their engine's retention | 2; 52 | |

So sampling is measured only to lower the rejections by a quarter to a third. In the third row, the stand-in index also inflated the prefill rate.

Emptying every cache on 44 replicas left 25% bad after 50 s, with all prefill time in use. That is the cost of the misses, and no rule was tried on it.

## Tests

`tests/router/admission/test_recovery.py`: the slowdowns failed before the fix. Its overload on 160 replicas only guards against a regression.
`test_resumes_of_many_workers_do_not_all_go_to_the_replica_with_the_best_report` failed before, with 16 of 16 resumes on one replica.
