# Overload control from its objective

[stall-tolerance.md](stall-tolerance.md) has the later rule for the flush interval and the weight.

## Problem

At full scale, 66,593 of 66,600 bad requests came from one slow router machine, while the fleet had room. Its workers refused load that
they could have served in time, to protect a 250 ms gap that they missed anyway. With still less CPU time a worker collapsed. The
control had 48 thresholds in coupled loops ([router-performance.md](../measurements/router-performance.md), [slow-worker.md](slow-worker.md)).

The objective: a slow worker lengthens its flush interval, then passes requests to siblings, and refuses only what would miss a
deadline. A surge is refused before it harms open streams. What is admitted finishes.

Unless stated, a figure is one run of one worker on a busy virtual machine. *Slow* runs have 390 or 437 requests/s from clients that
retry twice, and stop the worker in random 5 ms periods for 35 of 70 s. *Surge* runs step from nothing to about 18,000 streams.

## The collapse

8852ef3 with 0.12 of a core had 663,988 bad per million, mostly timeouts. Its metrics showed three causes:

- **It kept admitting.** With a backlog of 3 to 9 s it refused 1,000 requests in 30 s and admitted 7,600, up to 6,200 open streams. The limit
  fell by a fixed share per tick, and ticks had become rare.
- **Requests starved the admitted streams.** An iteration of the event loop read every waiting socket, but sent for at most 60 ms. Clients gave
  up after 10 s, and opened new connections: 10,600 at the end.
- **A refusal is not cheap.** It takes 65 to 100 µs on a starved core, and each request comes three times. That alone is 0.08 to 0.12 of a core.

Each step below was found by a trace of the previous one.

| Step, at 0.12 of a core | Timeouts | Late ends | Slowest refusal |
| --- | --- | --- | --- |
| 8852ef3 | 9,549 | 804 | 10.1 s |
| Refuse by the loop's lag, before parsing JSON | 2,995 | 577 | 4.4 s; all links closed, since libuv polls again while retries keep arriving |
| Clients in their own epoll, 64 reads per iteration; sends get equal time | 0 | 590 | 9.3 s; the reads starved |
| Reads and sends in slices of CPU time | 0 | 0 | 2.1 s |
| The same on a slower machine, with 437 requests/s and 36 TLS links | 10,255 | 2,972 | |
| 256 ledger verdicts per iteration instead of 32, and no comment to streams that wait for one | 9,007 | 1,215 | |
| Accepts within the readers' slice | 8,806 | 28 | |
| `x-should-retry: false` once requests wait longer than the TTFT target (the first machine, 36 TLS links) | 1 | 0 | Every promise held |

The last step was not repeated on the slower machine. A worker this starved admits almost nothing: its refusals take all of its time.

## Two designs

Both keep a baseline of sustained streams, the time slices and the handoff. They differ in the signal.

| Design | Signal | Surge: p99 gap, ms | Slowest refusal, ms | Refused | 0.3 of a core: bad per million |
| --- | --- | --- | --- | --- | --- |
| Delay (`experiments/overload`) | The least delay of three ticks; additive increase, multiplicative decrease | 403, 325, 399 | 55, 51, 73 | 70 to 75% | 32,423 |
| **Cost model (kept)** | CPU time per round of sends, other CPU time, and time withheld | 310, 273, 248 | 40, 125, 47 | 63 to 72% | 0 |

The surge runs alternated, at 6eebaf6. A delay appears only when the core is saturated, and the streams that are open by then last for 8 s. The model
acts before that, and gives siblings and load balancers a load that means something below saturation. Delay still decides for a slow
worker, where the model's estimate of withheld time is too noisy. The delay design got much less tuning.

## What the cost model needed

| Version | Result |
| --- | --- |
| A limit on open streams | In a simulation, a surge saturated the core with admissions before it reached the limit. |
| A rate, scaled by spare over used CPU time; 0.5 s of credit | 9,600 streams, then almost no admissions for 8 s. Gap 424 ms. |
| An additive rate, at 90% and 80% of the core | 395 and 256 ms |
| The baseline is the last demand at under 60% CPU | **Wrong on real machines.** A worker at 0.88 of a core from its start never had one, and refused 20% for ever. |
| The baseline is at least the rated 3,000 streams and 500 requests/s | That is fixed. Surge: 260 to 350 ms. |
| Decreases add up over ticks; no long interval in a surge | 220 ms, but 1,000 ms on a slower machine, which saturated below 4,000 streams |
| A steep rise counts as a surge | 360 to 490 ms there, in 12 runs |
| A long interval as soon as the core is saturated | A TLS storm or a short contention caused gaps of 0.8 to 1 s. It now waits 2.5 s unless half of the time is withheld, and grows only by the measured delay. |
| 170 ms from 60% CPU | 4.1% long gaps at full scale, with a median of 188 ms. The last step now waits for 90%, and is 155 ms, which counts the delay of polling in batches. |

A slow machine at its start and a surge cannot be told apart by measurement, so the rated load is a constant. **The price:** where the
rated load is already too much, a surge lengthens gaps. 8852ef3 had 182 to 289 ms in three such runs, and refused 76 to 85%.

At 0.3 of a core and 437 requests/s, on the slower machine:

| Step | Bad per million |
| --- | --- |
| Refuse after 0.5 s without an empty read queue; the interval aims at 100% utilization | 279,562 |
| Refuse by the wait in that queue; aim at 80%; reads get the longer slice; 256 verdicts (only together) | 9,540 |
| A wait of up to 0.75 s; accepts in the slice | 0 |

## Siblings

With one of two workers at 0.2 of a core and 874 requests/s, the sibling first took the connections for a surge, and refused them. A surge is
now judged on the router's mean. That case then went from 8,865 to 283 bad per million with the steps above; the sibling carries 6,000 streams.

For a stopped worker, the supervisor could shut its listening socket down, but that resets the waiting connections. One shared socket would
lose the kernel's even spread. Neither was built. Every worker inherits all the listening sockets instead, and polls those of silent siblings.

## TLS

3,000 clients that prefer P-384 connect within a second to a pinned worker with 2,000 streams.

| Handshakes | p99 gap, ms | p99 TTFT of the storm, s |
| --- | --- | --- |
| In the event loop (8852ef3) | 379, 417, 446 | 6.7 to 8.8 |
| P-256; each step in an executor | 306, and 10% refused | 2.9 |
| **P-256; all steps in one thread of lower priority, started handshakes first** | 226, 229 | 2.3, 2.8 |

Three later runs had gaps of 191, 216 and 265 ms.

A busy TLS worker first closed its connections after each answer. Six of 34,385 streams then broke at their end, probably those of slow readers, whose TLS layer drops
buffered data at a close. It now only announces the close. That run also overloaded its generators, with 298 late first tokens.
A run after the change, at four fifths of that load, had no bad request.

X25519 would save most clients a round trip, but Python selects a single curve, and clients in FIPS mode lack that one.

## Fairness among keys

A key that names a new user in every request never had a heavy tenant. Now only keys near the largest are shed, and while keys compete the
tenants' cap continues below one stream, as a probability. In a simulation, a light key beside a fivefold overload still lost 11 to 29%, because one
tick's admissions crossed the whole range of pressure. Counting admissions since the tick brought every case under 10%. On 24 real streams
a light key was served 83% of the time, up from 2%.

## Full scale

`slow-routers.yaml` at 7861c8b, before the verdict, accept and retry steps: 122 bad per million before 380 s. At 0.12 of a core there were 20,697 timeouts and
5,604 late ends, and 850 refusals were late just after the throttle ended. 3.4% of the streams had a long gap.

The first 340 s of it, at a tenth of the fleet, with four routers of two workers on four 8-core machines. The seed selects the slow routers.

| Seed | Commit | Bad per million | Long gaps |
| --- | --- | --- | --- |
| 23 | 86647cd | 671: mostly late first tokens, with one of two workers at 0.2 of a core | 2.84% |
| 24 | 86647cd | 11 | 2.61% |
| 25 | 6eebaf6 | 1,264: late first tokens, with a router at 0.3 of a core | 0.85% |

The late first tokens were not traced. A request that waits for almost 0.75 s is still admitted, and the interval now grows more slowly.

## After a pause

The queue of reads is in order of arrival, so after a pause of 20 s a new request waited behind thousands of hang-ups and stale requests. The slowest
refusal took 291 and 305 ms, which broke `fast_refusal`. A worker that wakes now defers all that waited: 102 and 182 ms, and 126 ms with 353 replicas.

Of 13 surge runs on the final design, one is left out of docs/reference/performance.md. It began just after an aborted run on the same cores, which had
probably not ended: the worker got 58% of its core, and a refusal took 10 s.

## The constants

| Constant | Value | File |
| --- | --- | --- |
| `TICK_INTERVAL_S`, `WINDOW_TICK_COUNT` | 0.1 s, 5 | `cost_meter.py` |
| `MAX_UTILIZATION`, `BUSY_LOAD`, `MAX_FLUSH_INTERVAL_S`, `RATED_STREAMS`, `RATED_REQUESTS_PER_S` | 0.8, 0.75, 1 s, 3,000, 500 | `capacity.py` |
| `MAX_BACKLOG_TTFT_SHARE` | 0.5 | `admission.py` |
| `TIME_SLICE_S` | 10 ms | `client_poller.py` |
| `HEARTBEAT_TIMEOUT_S` | 0.5 s | `siblings.py` |
| `STREAM_SHEDDING_START`, `PREFILL_SHEDDING_START`, `OVERDUE_LIMIT_FACTOR`, `RESERVATION_INCREASE`, `MEMORY_S` | 0.96, 0.5, 0.25, 0.3, 20 s | `shedding.py` |

That is 15. Other thresholds are derived from these, mostly by a factor of two, and those factors are choices too. The count leaves out
socket settings, the poll interval and the handshake thread's priority.

## A weight that missed periodic stalls

On an idle machine, the HAProxy test's router kept over a quarter of the traffic while it ran for 5 of every 105 ms. Its one timer per 100 ms tick
was set just after each wake-up, so it was probably only about 5 ms late. A worker with a `weight_port` now samples its delay five times per tick, and the unchanged test passed in both runs.

That count was a 16th constant. The samples now follow the poll interval.

## Slow siblings overloaded each other

The late first tokens were traced with a record of every tick and a sampling profiler, on one router with 437 requests/s per worker.
**One worker at 0.3 of a core had no bad request, but two had about 900 in 20 s.** A request costs 480 µs besides its sends, so such a
worker is over 90% busy even at a 1 s interval, and any further work makes a backlog. The siblings supplied that work:

- Their noisy load levels differed from tick to tick, so each in turn passed all its requests to the other.
- A tick of over 0.5 s made a worker look stopped. Its sibling then served its queues without a time slice (up to 3.6 s), and looked stopped in turn.
- The listening socket had one turn per round of the backlog. That is the likely cause of the timeouts at 0.12.
- The median of five ticks recognized starvation only after three, which by then took 1.5 s each.

Each row is one run of two workers, and its changes were not measured apart. Throttles lasted 15 to 30 s.

| Step | Bad at 0.3 | At 0.12: timeouts | Late ends | Late refusals after it | Long gaps |
| --- | --- | --- | --- | --- | --- |
| 95ebf00 | About 900 | 364 | 38 | 0 | 0.44% |
| Continuous loads, sliced handoffs and accepts, each request's own wait (invalid run, with the profiler) | About 1,500 | 0 | 2,754 | 32 | 2.35% |
| A slice for silent siblings, a handoff queue of 40, none to a lagging worker, credit for a backlog | 0 | 0 | 1,157 | 0 | 1.15% |
| Ticks weighted by duration; no fair-share refusal that would be late | Not run | 0 | 0 | 0 | 0.66% |

In the last two runs, the long gaps are those of streams that began within a second after a throttle, while the interval was still long.
A worker at 0.12 still admits almost nothing, since a refusal costs it over 100 µs.

**The whole scenario was not confirmed with three seeds.** At a tenth of the fleet with `one-machine.yaml` on 16 cores, `pin_cpus` left eight for
the generators and 60 replicas, and they saturated from the start. Seeds 23 and 24 were invalid, with 16,480 and 23,401 bad per million before 380 s,
over 60% long gaps, 2,914 and 3,883 timeouts (mostly the paused worker's streams), and both timing promises broken. Seed 25 was stopped at 240 s.
Seed 23 then ran f72d17d unpinned on 14 cores, without link TLS. It was valid and broke `fast_refusal` and `smooth_streams`,
with 179 bad per million before 380 s and 16.15% long gaps. Its bad requests in all: 33,268 `refused`, 2,719 `timeout`, 411 `late_first_token`.

Seed 23 then ran on seven 4-core machines, with each router on its own. **Its records were lost before the check**, so no promise was verified. By the clients'
running counts, no request was bad in the first 420 s. The router at 0.12 then had 32,678 bad requests, and the stopped worker 2,588.

The whole scenario (8d38adc, seed 23) then ran once at a tenth of the fleet, on one idle 32-core machine. It was valid and held every promise. No request due before 420 s
was bad. Afterwards 33,169 were refused and 132 were late. 2,737 timed out, all due between 460 and 510 s; a worker was stopped at 500 s.

## A crowded host

A worker that merges sends holds tokens for 133 ms, so a stall of 100 ms anywhere on their path makes a long gap. These runs had a full fleet at
`--stream-scale 0.05`, which keeps 18 to 20 cores busy, while other work filled the machine's remaining cores. All were valid.

| Scenario | Cores | Router niceness | Long gaps | Late refusals |
| --- | --- | --- | --- | --- |
| Overload | 24 | 0 | **3.58%**: 7 to 16% at the three busiest routers, and 0.2% at the lightest | 0 |
| Assistant | 24 | -15 | 0.57% | 0 |
| Stream faults | 24 | -15 | **2.23%**, at all routers alike | **2**, of up to 219 ms |

Without priority, workers waited for a CPU half as long as they ran. With it, the gaps were spread evenly, which points to the replicas or the hypervisor:
the machine lost 2,500 CPU seconds to steal time in those 80 minutes. Merging from 60% of a core again would widen the margin of lightly loaded workers,
and add about 4 cores of load to such a host. That was not tried here.

With all 32 cores and nothing beside them, overload and stream faults (0a69419) had long gaps in under 0.01% of their streams, and refusals within 72 ms.

## Garbage collection

Under a steady load, allocations equal deallocations, so the young generation grew to hold every stream, and a collection took 20 to 42 ms.
Collecting at each tick keeps it small. The first version (ce10b3d) left the automatic collector on with its default thresholds, which allow full collections
in a surge. Its 12 surge runs had p99 gaps of 241 to 365 ms, one under 250, and two had refusals of 223 and 229 ms. 8852ef3, alternating with it, had
178 to 289 ms, nine under 250, and refused within 62 ms, but was offered 12% less and refused more of it. The automatic collector is now off.
Three commits then ran side by side on a busy machine. The refusals recovered, and the gaps miss 250 ms with every commit:

| | 95ebf00 | ce10b3d | f72d17d |
| --- | --- | --- | --- |
| Slowest refusal, ms | 47, 104, 63 | 93, 261, 142 | 49, 57, 75 |
| p99 gap, ms | 322, 391, 311 | 298, 441, 347 | 257, 384, 392 |

## CPU time and memory

Merging sends from 40% of the core instead of 60% gives back what the adaptive interval spent. Alternating runs, with other benchmarks on the remaining cores:

| | 8852ef3 | ce10b3d |
| --- | --- | --- |
| Main job on 24 cores: router cores | 5.28, 5.54, 5.52 | 3.99, 4.22, 4.25 |
| Its p99 gap, ms | 108, 107, 141 | 803, 196, 202 |
| One worker at peak, adaptive: cores | 0.500, 0.511, 0.552 | 0.448, 0.461, 0.484 |
| The same at 136 ms | 0.485, 0.465, 0.494 | 0.440, 0.457, 0.475 |
| Streams per core | 2,288, 3,349, 3,187 | 3,098, 3,374, 2,082 |
| KiB per stream, at 1,000 | 4.6, 5.3, 4.7 | 9.1, 9.5, 9.3 |
| TLS storm: p99 gap, ms | 468 to 487 | 249, 242, 192, 181, 281, 308 |

The first main job of ce10b3d was invalid, with 15.6% long gaps and no bad request; it was not traced. HAProxy's search exceeded this series' time limit.
At an equal interval the ratio is 0.94, where an earlier series had 0.84. `send()` is 44% of a worker and no other line reaches 5%, so nothing more was tried.
Releasing a request's headers saved 1 KiB per stream.

## TLS clients

Requiring P-256 rejected clients that offer only X25519 or P-384, which 8852ef3 served. The router now reads the hello's groups, and requires P-256
only from a client that supports it but prefers P-384 or P-521. A draining worker did cut paused readers on uvloop, and now leaves the close to the client.
