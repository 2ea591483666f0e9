# Slack in the data path

## Problem

The [peak run of 0.3.0](../measurements/peak-0.3.0.md) had long gaps in 11% of its streams and 4,046 late refusals, because hypervisors took
CPU time from two routers. A worker had 3,125 streams and held tokens for up to 170 ms. The aims were:

1. With 1,600 streams per worker, a stall of 150 ms in one process makes no gap over 250 ms.
2. A router with a third of its CPU time keeps the timing promises, and gives up weight within a second.
3. A cold worker, and one whose neighbor is killed, refuses nothing.

**The third is met, the first nearly, and the second only in part.** Each figure below is one run unless stated, so small differences mean nothing.

## Method

`python -m benchmarks.stalls` plays 200 requests/s on one pinned worker with 36 TLS links, on six reserved cores. It stops processes in phases
of 12 s. The stalls of 150 ms come every 1.3 s, so a stream meets about six. The clients' gaps include 15 to 25 ms of the harness's own jitter.
A patched copy also logged each tick and the time between two sends of a link, called the *worker's gap* here, and changed one variant per phase.

| Streams with a gap over 250 ms | Before | The new interval and outbox | Also late links first |
| --- | --- | --- | --- |
| No stall: share; p99 gap; worker's cores | 0; 139 ms; 0.31 | 0; 107 ms; 0.36 | 0; 106 ms; 0.40 |
| The worker stalls for 150 ms | 61% | 33% | **2.9%** |
| All agents stall for 150 ms | 49% | 28% | **0.7%** |
| Half of the time, in stops of 5 ms on average | 0.06% | 0 | 1.7% |
| Half of the time, in stops of 50 ms | 65% | 62% | 51% |
| Two thirds of the time, in stops of 5 ms | **11%** | 45% | 60% |

No request was refused or late in these runs, from a cold start on.

## The flush interval

A gap is the interval, plus a poll's 15 ms, plus the stall. So 150 ms of stall allow 85 ms, which is 67 ms in whole tokens. The old rule merged
for 100 ms from 40% of a core, counted withheld time as load, and shortened the interval by one step per 2.5 s. Steal time thus lengthened the
interval exactly when stalls were likely. The rule is now the longest of these, and it shortens half a second after its cause has gone:

| Term | Reason |
| --- | --- |
| The interval that tolerates the stall, from a fifth of a core | Shorter flushes gain nothing that is promised. At full scale, workers that did not merge had 30 frames/s on each link. |
| The interval in which a round of sends ends 10 ms early | A saturated worker has no time for bursts. The wait for a CPU counts in full here, because [fewer flushes help a crowded host](../measurements/router-performance.md#batching-on-an-oversubscribed-machine). |
| The time that a round takes with the CPU time that is left | The send queue would merge for this long anyway, but would read more frames. |
| Up to 1 s, only once that time and the measured backlog exceed 250 ms | Before, a backlog of 78 ms was enough. |

A reserve of 20 or 15 ms in the second term looked neater, but chose 133 ms for 3,125 streams on a slow machine, where the old rule had 100.

**Frames are a cost of the interval.** With conversations a worker has 100 to 220 links, and a frame takes about 70 µs, or seven sends. The model
took that for the cost of requests. It now takes the median time between two frames that are read in a row, which needs no system call.

## After a stall

| Variant, at 67 ms, with stalls of the worker | Worker's gap, p99.9 and longest | Clients' long gaps |
| --- | --- | --- |
| None | 246, 254 ms | 36% |
| A late link is served before the other links are read | 231, 237 ms | 14% |
| **Also, links are read before requests (kept)** | 225, 230 ms | 7.6% |
| Also polls every 5 ms instead of 15 | 231, 234 ms | 4.4% |

An agent flushed only at fixed instants, so output that missed one during a stall waited for the next. It now goes at once. In virtual time,
a stall of 180 ms gave a gap of 267 ms before, and at most 247 now. I expected that to matter at 150 ms too, but there the old gap was 200 ms.

## A third of the CPU time

**This got worse in the runs above,** though the host was faster in the first: its replicas took 0.60 of a core, and then 0.86 and 0.96.
Besides its flushes, a worker needs 0.13 of a core, and a round takes 13 to 22 ms as the host's speed varies. So a round
takes 65 to 110 ms on average, and random stops push single rounds over 250 ms. Fixed intervals had these worker's gaps over 250 ms in 12 s:

| Interval | 67 ms | 100 ms | 133 ms | 100 ms, late links first |
| --- | --- | --- | --- | --- |
| Long gaps of a link | 30 | 2 | 226 | 396 |
| CPU time of a round | 10 ms | 13 ms | 16 ms | 18 ms |

The host's speed explains those better than the interval does. One cause was ours: a late link's first frame was sent at once and its second later, so
a worker that was behind sent twice. The frames now merge first. That last change was not measured alone.

A stall that is longer than the gap cannot be hidden. Stops of 50 ms with random runs between them form such a stall within most streams.

## Moving load

**The weight** followed a mean of 2.5 s of the load at 155 ms. It now follows the load at 85 ms, rises with the cost meter's half second, and falls as before.
Two routers had 3,100 streams each and weighted clients, and one kept a third of its CPU time. Its share of requests in the first three seconds was 43, 16
and 22%, and then 20 to 33%. No request of 45,934 was bad. Its own streams still had long gaps, since the neighbor had no more room: 22% of all streams in the second 12 s.

**Transports** now say when they have another router, and a slow router refuses those at once. It reads the request's age from the kernel first, so this refusal is never late.
**The first condition, a load above 1, was wrong.** At full scale, with conversations, every router of two geographies met it. Each refused 20 to 35% of its
first attempts and served its neighbors' instead, and the extra attempts helped to collapse the run. A router now refuses only while over half of its CPU time
is withheld, and never behind a balancer. That has not run at full scale.

## A killed neighbor

`benchmarks/scenarios/worker-kill.yaml` with one survivor, for 1,600 resuming clients:

| | Refusals, all late | Bad requests | TTFT p99 in that second | Pause p99 |
| --- | --- | --- | --- | --- |
| Reconnects and requests in one queue | 20 | 16 | 1.73 s | 1.15 s |
| **Reconnects wait while sockets are unread, and are no surge** | 0 | 0 | 0.81 s | 0.82 s |

Other changes to reconnects lie between those runs. In virtual time, 3,500 reconnects on top of 1,600 streams cause refusals without the second part,
and none with it. No live run had 7,000.

## Whole scenarios

**`slow-routers.yaml`**, at a tenth of the fleet with `one-machine.yaml` and static clients, on 18 cores without pinning. The host was 94% busy, and **the run was invalid**
(generators' p99 lag 27 ms). It had 5 bad requests of 950,000 before 380 s. `smooth_streams` broke, with 2.9% long gaps at all routers alike, and the other promises held.
The seed gave 0.3 of a core to the lightest router, with 1,500 streams per worker, so that event was easy. The busiest router got the others. At 0.12 it refused
33,500 requests and none timed out. The stopped worker cost 2,645.

**Its first 370 s with weighted clients** had two routers of one worker in each geography, so that only weights could move load. **It missed the target and was invalid**
(lag 54 ms, steal time up to 9%): 19,800 bad per million, 13.9% long gaps, and both timing promises broken. With 3,500 streams per worker and one at 0.3 of a core,
that router kept a quarter of the requests, and about 65 were bad, around the event's end. At 0.2, the pair lacked CPU time: the neighbor reached 0.86 of a core with 4,300 streams, and refused
44,000 attempts. The scenario asks for several workers per router, and slows only one in that event, so this layout is harsher than it intends.

**A pause of 3 to 4 s** (known-10): 0 of 3,574 later refusals were late. 0.3.0 had 3 of 3,520 before that run, and 4 of 3,440 after it. Other jobs disturbed all three.

**The first 180 s of `peak.yaml` at full scale,** with 128 workers, had no refusal. 380 requests per million were bad, nearly all through the generators. **12.4% of the streams had a long gap,**
a third each through workers, agents and generators. Hosts lost 1 to 45% of their CPU time, and nearly all stalls of over 100 ms were on those above 10%. On each such host the generators
stalled about as often as the workers. A worker's stall had 40 to 50 ms of its own CPU time at the median. That is probably the round of late links, which is not sliced, and in that
commit could send twice. The gaps' p99 of 0.8 s suggests that bursts of steal time also selected the long interval. Neither guess was traced.

What I would try next, in this order:

1. Require a lasting backlog for the long interval, since one burst now selects it, and streams that begin afterwards pay for it.
   In virtual time, a worker with 3,100 streams and 0.3 of a core alternates between it and the longest smooth one.
2. Pass connections to siblings on loop lag alone. Steal time differs between a host's CPUs.
3. Move open streams of transports off a worker that stalls often. Nothing else can hide a stall of over 170 ms.

## The roofline of a request

A request has 240 tokens. At 67 ms that is 120 sends, and the kernel takes 7 to 11 µs for each: **0.85 to 1.3 ms**. The worker takes 1.8 to 2.0 ms.

| Part | 36 links | 140 links, conversations and transports | 1 s flush, 437 requests/s |
| --- | --- | --- | --- |
| Sends | 52% | 35% | 14% |
| Frames, first tokens, ends and ledger replies, with TLS | 20% | 23% | 24% |
| Reading and admitting a request | 14% | 14% | 44% |
| Ticks, with the transports' heartbeats | 3% | 11% | 4% |
| The event loop and its reads | 6% | 10% | 4% |
| The kernel, in all | 49% | 36% | |

With the fewest flushes a request still costs 0.64 ms, so a worker with 437 requests/s needs 0.28 of a core. No function besides `send()` has a tenth.

| Router CPU time per request at a 100 ms flush, µs | 0.3.0 | Now |
| --- | --- | --- |
| Plain | 2,149; 2,029; 2,046 | 2,365; 2,161; 2,240 |
| Conversations, with the ramp of their users | 4,120; 4,006; 3,933 | 4,346; 4,171; 4,327 |

Each pair ran at the same time with both workers on one CPU of a busy machine (`benchmarks/main_job.py`, 150 requests/s), and two of the runs were invalid.
The figures include the start and the supervisor. So a request costs **1.04 to 1.10 times** as much as in 0.3.0. By two profiles, about 2 points are the harness's new stall timer,
2 the checkpoints that agents keep, 1 the grants, and 1 the choice of a replica. The shorter flush adds another 15 to 30%.

| Cut | Gain by itself |
| --- | --- |
| The JSON scanner skips three passes in a body without a backslash | 25 to 29 µs became 6 to 7 for 8 KB, in three alternating runs. Real prompts usually have one, and gain nothing. |
| A `Status` in every second flush | By the profile, 3% of a worker with 140 links. Not measured. |

## Runs that proved nothing

- Two runs side by side, with three cores each, starved their generators.
- In two runs the pinned worker waited for its CPU up to 15 times as long as it ran. Linux's autogroups had given idle-priority jobs in other autogroups a full share.
  The worker refused thousands of requests, all late. **Once requests alone exceed its CPU time, a refusal saves a worker little:** three attempts cost about as much as an answer.

## Shortened runs of `slow-routers.yaml`, with two workers per router

Both played its first four events within 185 s, at a tenth of the fleet, on 32 shared AMD EPYC cores with pinned workers. **Both missed the target of 100 bad requests per million.** `fast_refusal` held, and `smooth_streams` broke.

| Clients | Streams per worker | Steal time | Bad per million | Long gaps | Where the bad requests were |
| --- | --- | --- | --- | --- | --- |
| Static, four routers. **Invalid:** the generators' p99 lag was 44 ms. | 1,500 to 3,500 | 24% | 35,994 | 34% | 96% while three routers had 0.45 of a core, the busiest among them |
| Weighted, two routers in each of two geographies. Valid. | 1,900 and 3,100 | 8% | 13,420 | 1.6% | All were refusals while one of the busier routers had 0.3 of a core. The other events cost none. |

In the weighted run, the slow router's only neighbor went from 780 to 1,170 requests/s, or 4,700 streams per worker. It was not traced which of the two refused.

## Why a third of a core is not smooth

With 1,600 streams, a round of sends took 25 to 30 ms on those cores, and all other work 0.13 of a core. 73 to 91% of the streams had a long gap in three runs, with different poll intervals.
Stops of 5 ms on average leave a worker 83 ms of any 250 ms, with a standard deviation of 14 ms. The other work takes 33 ms of that, so a round has a margin of under two deviations, and a stream needs it over 30 times.
No order of the work changes that. The router must have fewer streams, so weights and transports take requests away from it. Refusing static clients would trade a long gap for a bad request.
