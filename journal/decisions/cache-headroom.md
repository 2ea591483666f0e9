# Headroom for conversations, and where a short run's cost goes

## Problem

A full-scale run of *peak* cost 0.416 over its first 180 s, against a target of 0.40 over 1,500 s. It replaced 54 ready replicas for no visible reason.
Conversations collapsed at the top of *agents*' ramp with 566 ready replicas. In virtual time they need about 600.

## Method

`experiments/placement/timeline.py` plays a scenario's reclaims and stockouts at full scale, with the real demand estimator and policy and a pass every second.
The cached share is a model. A live run at a tenth measured 0.82 at 300 s and 0.86 at 335 s, where the model has 0.83 and 0.88. Figures are means of 12 seeds.
It has no requests, so it understates the use of an overflow endpoint, and it shows no bad requests.

## Where the cost goes

All spot with nothing spare costs 0.333.

| Scenario | Spare and ready | Loading | Under notice or draining | Cost (range) | Target | Ready: at 300 s, mean, least |
| --- | --- | --- | --- | --- | --- | --- |
| peak | 0.036 | 0.021 | 0.004 | 0.395 (0.394 to 0.398) | 0.40 | 572, 555, 515 |
| agents | 0.054 | 0.022 | 0.004 | 0.413 (0.411 to 0.415) | 0.42 | 602, 580, 553 |
| agents-mixed | 0.015 | 0.020 | 0.004 | 0.372 (0.369 to 0.375) | 0.38 | 549, 522, 492 |

About 0.004 of the spare share is the forecast: routers see a stream for 1.2% longer than its replica does, so it is 501 where 495 are needed.
Most of the loading is the successors of reclaimed replicas, which no policy avoids. The rest is loads that were cancelled.

**The 0.416 was not a miss.** The first three minutes hold the headroom for an unknown trend, and the first wave's surge. The model billed 590 to 640 machines then, or 0.40 to 0.43.

**The 54 moves were a bug.** While the first fleet started, two agents closed their links and did not dial again within 1.75 s. Both machines ran to the end.
The policy was told of two reclaims in two regions, took their zones for young and the fleet for one in a storm, and moved out of those zones.
The moves' surplus also covered the real wave's first notices. That is why nothing was launched for them for 9 to 14 s.

## Changes

| Change | Its own effect |
| --- | --- |
| A single loss without a notice does not reach the hazard model or the storm detector. It still gets a successor. | With those two false losses, *peak* retires 76 replicas and not 135, and costs 0.395 and not 0.396. |
| A first fleet has 4% more until the traffic shows whether it depends on caches. | *agents* has 602 ready at the ramp's top and not 584, at the same scored cost. *peak* costs 0.0006 more. |
| Conversations get an affinity reserve of about 4% of the demand. It counts towards a storm's surge, which no longer grows with the cache. | *agents*' least ready count rises from 546 to 554, and its cost from 0.408 to 0.414. Before any change they were 547 and 0.409. |
| Warming caches no longer take the first forecast below `initial_replicas`. | It fell to 462 of 495 for about 20 s. |
| The forecast also falls at once if warm caches leave the streams as the limit. | After a ramp of 80 s on cold caches, the forecast at 180 s is 537 and not 1,204, for a lasting demand of 500. Live runs of that ramp had cost 1.21. |
| After a ramp from below `initial_replicas`, the growth in the first load time is at most the excess over it. | If streams last 3% longer than rated, the forecast peaks at 531 to 537 and not at 600 to 618, for a demand of 510. |

Only the first fleet can help at the ramp's top, because a launch at the first measurement is ready at 400 s.

The affinity reserve comes from `benchmarks.goodput` at a tenth of the fleet, with warm caches. The streams need 495 replicas. Each cell is one seed of about 100,000 requests.

| Replicas | Cached share | Bad requests in 40 s | Bad requests if 2% die without a notice |
| --- | --- | --- | --- |
| 510 | 0.871 | 7 | 236 |
| 530 | 0.873 | 2 | 44 |
| 550 | 0.885 | 0 | 13 |
| 580 | 0.894 | 0 | 2 |

A turn that finds its replica full misses the cache, so a fleet that is 3% above its streams is already short. The existing factor of 1.24 on each lost replica counts the prefill of moved conversations.

## Live

One valid run of *agents* at a tenth, cut to 420 s with two waves and 60 s scored, cost 0.429, where 0.46 is allowed at that size. It started 62 machines, added 2 in the ramp and 5 for lost ones, and retired none.
It missed the limit on bad requests, and broke a promise. The full scale and *agents-mixed* were not run with these changes.

## Is the fleet larger than it must be?

The third full-scale run forecast 548 replicas for a demand of 495, and cost 0.450. The sizing was left unchanged, for these reasons:

- A whole live run of *agents* at a tenth had 88.8% cached, and forecast 50.0 to 50.5 for a demand of 49.5. It cost 0.421, with 80 bad per million, or 21 without regenerated tool calls.
  So the high forecast does not occur on hosts with enough CPU time. The run's lower cached share remains its likely cause, and the leader now logs that share with its launches.
- [In virtual time](../measurements/goodput.md), the scenario had 83 bad per million on 600 replicas and 382 on 560. The policy keeps 581 ready on average.
- A prefill rate of 9,000 tokens/s instead of 10,000 has the effect of a cached share that is about 0.015 lower. With it, at a tenth and on two seeds, a 2% loss without notice gave 4 and 8 bad requests on 600 replicas, 1 and 2 on 630, and none on 660.
  The usual rate gave 9 and 3 on 580. But the cached share then stayed near 0.89, so these runs do not show what a fleet at 0.86 needs.

The affinity reserve is added even where prefill sizes the fleet, and streams thus have room already. Dropping it there would have saved about 0.017 in that run. It was not tried, because no run shows that it is safe.

*agents-mixed* at a tenth cost 0.384, with 114 bad per million, or 93 without regenerated calls. Of those calls 45 were late, where 24 were unavoidable. Late first tokens came at a steady rate from the start, and the checker gave most to engines. Their cause was not traced.

## What failed

| Attempt | Result |
| --- | --- |
| A larger factor per lost replica (1.45 and 1.57) instead of the reserve | It also multiplies the headroom that a wave adds for a few minutes, so more loads were cancelled. At 1.45, *agents* cost 0.413 with the earlier mean of 578 ready, and *agents-mixed* had 6 fewer ready at the same cost. |
| A prior on that factor instead of a fixed 4% | It multiplies the forecast's error too. The first fleet had 619 replicas, and small fleets in few zones grew by several machines. |
| Counting the overflow endpoint at that factor, since it also prefills | *agents-mixed* fell to 485 ready. |
| Raising the early buckets to the first one above `initial_replicas`, to remove the step | It helped in half of the seeds at 3%, and in none at 6%. |
| Waiting for the market to confirm every loss | A wave without notices would reach the policy up to 10 s later. |

## What remains

- In one of 12 seeds, rate noise looks like a trend, and the forecast reaches 557 for two minutes. That costs 0.003.
- On cold caches, the first forecast at 40 s still buys for the cold share, because four samples show no warm-up. Those loads are cancelled by about 150 s.
- *agents-mixed* runs near 500 ready after its largest wave. Its live overflow will cost more than the model's.
- A live run at a tenth collapsed on a host that was 95% busy. The cached share stayed at 0.70, and the fleet grew to 110 machines, a third on demand.
  The policy cannot tell such misses from those that more replicas would end, unless the routers report saturation.
