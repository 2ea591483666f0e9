# Cells as windows of a ring

## Problem

A cell was a fixed group of at most 32 workers, with an equal part of its geography's replicas. That had four faults.

1. Its replicas had no bound. At 5,000 replicas and 256 workers, a worker had 667 links, and a model's prototype measured token gaps over 250 ms from 600.
2. The 33rd worker halved the cell. When the routers of the peak fleet went from 64 to 128 workers, the east had 45, and so two cells. A weighted
   load balancer sends a conversation's turns to both, and each then caches its own copy.
3. Each borrowed interval was divided among all cells. An interval of half a replica thus put that replica into all 11 cells, with 477 links. We had
   blamed the cells' minimum of 128 replicas, wrongly.
4. Every worker planned its cell and sorted the whole fleet after each changed slot record, which stalled its streams for 16 to 22 ms at 5,000 replicas.

## Options

| Option | Result |
| --- | --- |
| Split cells by `max_replicas` | Not built. It splits a small fleet with a generous cap, which then needs a sticky load balancer. |
| The leader publishes a cell count, in powers of two and with hysteresis | Not built. A split drops half of a cell's conversations at once, so it also needs warming, a new stored key and a case for old leaders. |
| **Each router uses a window of its geography's share** | Chosen. It has no state, and no step at which it could flap. |

The share is a ring in hash order. A router's window is centered on its workers' position among those of the geography. Its width is the least of
the whole ring, 350 replicas, and 64 workers per replica. It is at least the router's own part, so the windows cover the ring. Neighbors' windows overlap, so load can even out along the ring.
Up to 32 workers and 350 replicas per geography, the plan is that of 0.3.0, so an upgrade keeps the caches.

The bound on workers rose from 32 to 64, because a loaded agent [pays little for them](link-budget.md). The overflow replicas of a small fleet are now a quarter
of the link budget instead of half. With half, 60 replicas had a mean of 132 links from 256 workers, which failed the existing test's bound of 128.

## Links

`python -m benchmarks.link_census`, with conversations, as median and maximum. Without reuse, nothing changed.

| Replicas, workers | Per agent: before | after | Per worker: before | after |
| --- | --- | --- | --- | --- |
| 540, 64 | 20, 50 | 20, 50 | 167, 235 | 167, 235 |
| 603, 128 | 34, 83 | 38, 101 | 164, 199 | 183, 254 |
| 2,007, 256 | 34, 106 | 50, 94 | 288, 319 | 385, 409 |
| 2,403, 512 | 37, 147 | 71, 132 | 187, 217 | 337, 367 |
| 2,007, 1,000 | 72, **477** | 82, 152 | 146, 170 | 163, 188 |
| 4,995, 256 | 33, 67 | 18, 41 | **667, 706** | 397, 423 |
| 315, 256 | 77, 151 | 83, 174 | 94, 113 | 111, 132 |
| 315, 1,000 | 106, **322** | 125, 198 | 32, 61 | 36, 66 |
| 72, 256 | 103, 141 | 111, 174 | 27, 54 | 31, 56 |

So the extremes fell, and the medians rose. That is the price of fewer copies of a conversation.

## Goodput

`python -m benchmarks.scale.cell_goodput`: conversations.yaml at a fifth of 730 replicas and 128 workers, with all bounds scaled alike, in virtual time. One run each.

| Case | Bad requests | Cached share | Prefill, s |
| --- | --- | --- | --- |
| Any router takes a turn, 20 s without an event: before | 7 of 99,287 | 0.837 | 1,713 |
| The same, after | 0 | 0.914 | 906 |
| Any router, beyond the bounds, for 60 s: three fixed cells in the east | 4,834 of 302,055 | 0.730 | 8,488 |
| The same, with windows of 42% | 985 | 0.748 | 8,012 |
| A user keeps one router, and 20% get a notice: three fixed cells in the east | 137 of 251,867 | 0.867 | 3,532 |
| The same, with windows of 42% | 149 | 0.867 | 3,542 |
| The same, with the whole share | 215 | 0.867 | 3,533 |
| Windows narrow from the whole share to half within 60 s, and 20 s follow | 2 of 402,600 | 0.897 | 4,375 |

The run starts with one cached copy of each conversation, so the rows with any router and several cells include making further copies, and overstate the
steady state. Their bad requests had nearly ended by the last 20 s. Still, a geography beyond the bounds needs a sticky load balancer.
The narrowing, as from a fleet that doubles within a minute, raised the prefill by a fifth while it lasted.

## No cell without evidence

A new worker assumes reuse until about 355 requests show none, so that the first conversations get keys. It also dialed its whole cell on that assumption.
At 2,000 replicas and 256 workers, a service without conversations would thus start with 99,000 links instead of 8,700. At 10 packets/s per idle
link, that is a million packets/s, twice the traffic of a run at `--stream-scale 0.05`.

A worker now dials its cell after its first follow-up turn, or if the first replicas that it reaches already hold conversations. The second case keeps
a restart as quick as before, but for one tick of 0.2 s. The cost is at the start of a new service: for the 3 to 6 s of dialing, turns go to the random links.

## Planning once per router

The supervisor now computes the plan, and sends it with the directory's update if it has changed. A worker keeps its ranking, and changes only the
sort keys of the replicas that entered or left the cell, so its sort is linear. Its periodic scan also skips an unlinked replica sooner.
`python -m benchmarks.scale.slot_changes`, in milliseconds of CPU time, from three alternating runs:

| Replicas | A change, per worker: before | after | in the supervisor | A scan without a change: before | after |
| --- | --- | --- | --- | --- | --- |
| 600 | 1.4-2.0 | 0.2-0.3 | 0.6-0.9 | 0.15-0.23 | 0.09-0.15 |
| 2,400 | 5.8-8.8 | 0.7-1.1 | 2.3-3.5 | 0.55-0.91 | 0.32-0.45 |
| 5,000 | 16.4-22.4 | 2.2-3.1 | 6.9-8.1 | 1.4-2.2 | 0.9-1.0 |

The ranking itself stays in the worker, because its random order must differ between workers.
