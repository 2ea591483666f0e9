# A budget of links per replica

**Problem.** Three link counts of a worker did not follow its load: one link into every region, a minimum of 32 links (256 with long prompts), and a
cell of at least 128 replicas. So a region's only replica had a link from every worker, and a small off-peak fleet nearly so. In a model's prototype
with a linear credit sum, a loaded agent used 0.28 core at 256 links and 0.52 at 1,000. From 64 links, its mean credit was below one prompt.

**Method.** `python -m benchmarks.link_census` runs every worker's real `LinkSubset`, in 36 regions with 8 workers per router, at seed 1.
Links per agent, as median and maximum:

| Replicas, workers | Conversations: before | after | No reuse: before | after |
| --- | --- | --- | --- | --- |
| 540, 64 | 21, 51 | 20, 50 | 6, 13 | 4, 10 |
| 2,007, 256 | 36, 106 | 34, 106 | 6, 17 | 4, 12 |
| 1,930, 256, and one region has one replica | 36, **256** | 34, 74 | 6, **256** | 4, 35 |
| 2,007, 1,000 | 79, 480 | 72, **477** | 23, 47 | 17, 33 |
| 315, 256 | 121, 224 | 77, 151 | 37, 72 | 27, 50 |
| 72, 256 | 256, 256 | 103, 141 | 151, 256 | 77, 89 |
| 315, 1,000 | 524, 787 | 106, 322 | 142, 252 | 74, 107 |

**Decision.**

1. Only worker 0 of each router links into every region. The router reports the highest count of its workers, and the controller's evidence of an
   unreachable region needs one dial per router. The first three rows are this change alone, since their budget exceeds 128.
2. The counts that do not follow the load are capped at 64 x replicas / workers, and at least 8. Up to 64 workers, that is the whole fleet, so
   nothing changes. Worker 0's random links are exempt, because it verifies the floor, and the controller assumes that it dials a small fleet whole.
3. A worker extrapolates the fleet's size only from 16 or more ready replicas. The router reports its workers' highest estimate, so the smaller
   samples would have hidden a missed floor.

**A wrong guess.** Capping the cell's minimum was not enough. The 16 replicas that take a cell's overflow still gave 60 replicas a mean of 141 links
from 256 workers, and 315 replicas a median of 129 from 1,000. They are now capped at half of the budget.

**Cost.** Fewer links could spread load less evenly. `python -m benchmarks.goodput SCENARIO --workers 3840 --scale 0.05 --recovery-s 20 notice-20`
has 192 workers on 30 to 36 replicas, where the budget is 10 to 12. One run each:

| Scenario, `--replicas`, `--seed` | Bad per million: before | after |
| --- | --- | --- |
| global-conversations.yaml, 730, 1 | 0, with 92.6% of tokens cached | 0, with 92.5% |
| global-conversations.yaml, 620, 2 | 0, with 92.0% cached and 338 s of prefill | 0, with 91.5% and **360 s** |
| peak.yaml, 600, 1, which the notices leave short | 15,587, from 1,010 refused requests | 15,377, from 1,010 |

So a fleet this small for its workers may prefill up to 7% more.

**Later.** [Cells as windows](cell-windows.md) removed the maximum of 477, whose cause was not the cells' minimum. Worker 0 still gives a replica up to one link per router.

## An agent's CPU time

`python -m benchmarks.scale.agent_links --side-by-side --flush-interval-s 0.0667`: one real agent with the sleeping engine, at 46 requests/s, with mutual TLS.
All versions ran at the same time, three times each, at a load average of about 65 on 32 cores. Figures are cores.

| Links | 0.3.0: idle | loaded | With a linear credit sum: idle | loaded | Without credit, and with shared timers: idle | loaded |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 0.016-0.018 | 0.160-0.165 | 0.013-0.015 | 0.157-0.163 | 0.012-0.013 | 0.158-0.169 |
| 128 | 0.078-0.087 | 0.307-0.366 | 0.037-0.041 | 0.217-0.236 | 0.032-0.035 | 0.207-0.233 |
| 256 | 0.202-0.251 | 0.413-0.703 | 0.061-0.071 | 0.264-0.310 | 0.056-0.062 | 0.262-0.297 |

At 256 links, 0.3.0 twice got too little CPU time to send all its frames, so its lower figures understate it. The cost is now linear: 0.0002 core for an idle link, and 0.0005 for
one with streams. **The cost per link hardly fell with these changes.** A frame costs about 70 µs, of which about 40 are the write through TLS and the kernel, and 20 its Status.

| Tried, in single runs side by side unless stated | Gain at 32 links | at 128 | Why it was not kept |
| --- | --- | --- | --- |
| One flush timer for all outboxes | 2% | 4% | It complicates cancelling a flush. |
| Inlined arithmetic in a load report | 4% | 5% | It included the credit, which has since been removed. |
| Pregenerated tokens in the engine, and two inlined calls per output | 0% | -2% | No gain |
| A Status at most every 0.09 s instead of 0.05 s (three runs) | 2% | 3 to 6% | Every worker's view of the load would be older. |
| Heartbeats every 0.375 s instead of 0.25 s on idle links | Not run | | A stall of 0.28 s would eject the replica, and its conversations would miss the cache. |
| A Status to all links only with their next flush | Not run | | In a wave of 20% in virtual time, a replica sent at most 1.3 such broadcasts per second. |

What does matter is the number of frames: at 32 links, flushing every token took 1,052 frames/s and 0.21 core, against 441 and 0.15 at an interval of 0.1 s.
