# Replicas that stall again and again

## Problem

In [the third full-scale run](../bugs/routing/full-scale-run-3.md), agents that waited for a CPU caused 92% of the late first tokens.
One frame ended an ejection, so such a replica looked healthy between two stalls. Routers kept sending it work, and moved 468,000 streams off silent links.

## Decision

Each link remembers the longest silence from which its agent has recovered. The value decays with a time constant of 20 s, and has three uses:

1. **Hold.** After a silence of over 0.5 s, open streams stay through the next one, for up to 4 s.
2. **Cost.** Half of its excess over the median replica's is added to the replica's cost.
3. **Turns.** With an excess over 0.4 s, a turn leaves for a replica that has an idle queue, spare streams and no such stalls.

Workers measure it, so it covers the network too, and needs no change on the link.

## Measurements

`python -m benchmarks.goodput` with the agents' scenario, `--workers 128 --scale 0.04 --recovery-s 15`. That is 26 replicas for `--replicas 640`.
Each cell is one run, with 35,000 to 75,000 requests. Stalls are lognormal.

`starve-geography` stops a quarter of the agents for 75% of 40 s, in stalls with a mean of 0.3 s. All rows have seed 2 and the same stalls:

| Rules | Bad requests | Moves | Cached share |
| --- | --- | --- | --- |
| None | 1,425 | 3,101 | 0.889 |
| Hold | 793 | 311 | 0.887 |
| Cost and turns | 1,226 | 2,791 | 0.879 |
| Hold and cost | 641 | 327 | 0.886 |
| **All three** | 568 | 302 | 0.856 |

| Event | Replicas, seed | Bad, before and after | Moves, before and after |
| --- | --- | --- | --- |
| `starve-geography` | 640, 1† | 1,415 and 592 | 2,954 and 466 |
| The same, on a fleet with little headroom | 560, 3 | 2,831 and 2,115 | 1,692 and 627 |
| `starve-few`: 8% of the agents, 60% of the time | 640, 1† | 124 and 54 | 1,447 and 67 |
| | 640, 2 | **35 and 42** | 721 and 236 |
| | 560, 3 | 157 and 148 | 681 and 182 |
| `starve-all`: every agent, 40% of the time | 640, 1† | 494 and 335 | 1,516 and 1,022 |
| | 640, 2 | 587 and 455 | 1,109 and 848 |
| `starve-then-hang`: one of four stalling agents hangs, and dies 6 s later | 640, 1† | 385 and 370 | 1,118 and 454 |
| | 640, 2 | 385 and 309 | 1,156 and 461 |
| `pause-hosts` | 640, 1 | 2,581 and 1,797 | 1,612 and 486 |
| `starve-processes`: workers stall too | 640, 1 | 7,479 and 6,332 | 1,390 and 768 |
| `kill-2`: no stalls | 640, 2 | 29 and 29 | 296 and 296 |

† A prototype with the same rules. The stalls came from the routers' random generator, so they differ between the two runs.

No run with these rules collapsed. Each had at most one bad request in its last 5 s, which began 10 s after the event.

## The price

- **A replica that stalls and then hangs** keeps its streams for 4.65 s instead of 1.2 s. Late ends in `starve-then-hang` rose from 114 to 258, and from 174 to 189. Fewer refusals made up for that.
- **Turns that leave miss the cache.** They cost three points of the cached share while a quarter of the fleet stalled, for a ninth fewer bad requests. The controller sizes the fleet by that share, so it may buy more machines meanwhile.
  The rule stays because it takes load off a host that is short of CPU time, which should shorten its stalls. The benchmark does not model that, so this gain is not measured.
- **Where few agents stall, the gain is mostly in moves.** Two of three seeds had about as many bad requests as before.
- If most of a worker's replicas stall alike, only the hold applies. That is so for a whole geography of a large fleet.

## What failed

These ran on the prototype, with seed 1.

| Variant | Result |
| --- | --- |
| Hold only until the silence outlasts the remembered one, as first proposed | 1,449 bad in `starve-geography` against 1,415 without it, and 1,523 with cost and turns. Late ends rose from 165 to 376. I had expected the earlier gain. A late move adds its prefill to a long pause, while a stream that stays loses nothing once its agent runs. So a stream should move early or not at all. |
| Streams without a first token move in spite of the hold | 539 against 592 in `starve-geography`, with four times the moves. In `starve-all`, 590 against 335. |
| A turn that finds no short queue goes to its silent holder, instead of being refused | 591 against 592. Refusals became late first tokens. |

## A loss without notice

A live run at a tenth of the fleet (a4a66d73, seed 3201, no steal time) had 165 bad requests. 141 fell between 520 and 630 s, where a router's death caused one and the loss without notice nearly all others.
They were 110 regenerated tool calls, 25 late ends, 4 late first tokens and 2 refusals. A killed replica's streams waited 0.5 s at the median, and 4.9 s at the 99th percentile.

Three changes to resumes were tried on `kill-2`. None was clearly better, so none was adopted.

| Variant | Bad requests, seeds 1 to 3 |
| --- | --- |
| As it is | 26, 29, 20 |
| Resumes get a quarter of the prefill time instead of an eighth | 55, 25, not run |
| Resumes ignore distance and the cell | 27, 20, 23 |
| Resumes prefer replicas outside the cell's share. A large fleet's cell has only 16 of those. | 28, 15, 18 |

Not tried: ordering resumes by the time that each answer can still lose, so that tool calls which are late in any case go last.
