# Slow routers and transports

## Problem

A transport leaves a router after 1.75 s of silence. If all routers are slow, that turns one request into many, and a stream gives up a working connection
for none. One run on a starved host had lost 2,559 streams that way. `benchmarks/scenarios/router-slowdown.yaml` reproduces it with three routers of 1,600 streams each.
Two get 0.3 of a core for 20 s, and then all three get 0.12.

## What was tried

Each row is one run on 12 reserved cores. Attempts are counted in the last 4 s of the second slowdown, in which 2,400 requests are due.
Steal time was at most 0.1%. The first slowdown cost at most a few requests in any run. Other changes to routers landed between the runs, and batch jobs may have disturbed all but the first and the last.

| Code | Reconnects | Streams lost | Attempts | Bad of 58,996 | Normal again after | Valid |
| --- | --- | --- | --- | --- | --- | --- |
| A heartbeat after each silent check, and fixed timeouts for a response | 0 | 0 | 16,922 | 13,093 | 6 s | Yes |
| The timeout doubles per router, and no heartbeat within a long flush interval | 1,831 | 1,059 | 10,276 | 15,099 | 8 s | No: generators lagged by 24.5 ms |
| The timeout doubles, and a worker that is behind sends heartbeats to all | 0 | 0 | 9,420 | 11,930 | 2 s | Yes |
| The same, and no failover while all routers have failed recently | 2 | 0 | 9,425 | 12,575 | 4 s | Yes |
| Plain clients, with the third row's routers | | 0 | 5,784 | 7,077 | 2 s | Yes |

No storm outlasted its slowdown by more than the clients' backoff. **During the slowdown of all routers, transports do worse than plain clients:** almost none of their new requests
was answered in time, against 17 to 62%. Each first request goes to three routers, the backlog passes the timeout, and every timeout costs a new connection.
The fourth row lowered the attempts by 15 to 25% in the middle of the slowdown, and gained nothing else. It should matter more for long-lived transports, which remember failures across requests. That was not measured.

**A wrong guess:** that a slow worker should save its heartbeats. At a flush interval of 1 s they double its sends, so I allowed gaps of 1.6 s.
Late ticks then exceeded the timeout. Those clients waited behind the new requests at every router, until their reconnect timeout.
A heartbeat costs about a thirtieth of a reconnect.

## Decision

- A worker sends heartbeats to all resumable streams when its check is late or its send queue is behind. Otherwise a silent stream gets one every 0.8 s.
- A transport doubles its wait for a response after each router that gave none. A first request therefore needs 12 s to get past three vanished routers instead of 5. Later ones avoid them.
- While all its other routers have failed recently, a transport waits 7 s for one, and passes its `router_overloaded` on.

Keeping the old connection open during a reconnect would be safer still. But httpcore closes a connection at its read timeout, so the synchronous transport would need a thread per stream.

## When no router has room

A slow router now asks up to three peers for their weights, twice a second. It refuses for mere slowness only while one of them is lighter by a quarter.
That makes an earlier refusal safe, so it starts once the worker no longer tolerates a stall. Without such a peer, a full router gives a transport 429 instead of 503, which the transport passes to its caller.

The scenario's first 85 s ran once per row, at the same time, on 10 or 11 shared AMD EPYC cores each. All runs were valid.

| Code | Late first tokens while two are slow | Bad of 49,988 | Of those, late ends |
| --- | --- | --- | --- |
| Before | 338 | 17,725 | 4,238 |
| With the peers' weights | 33 | 17,554 | 4,162 |
| Plain clients | 2 | 10,683 | 0 |

**I had guessed that the refusals of three routers in turn caused the difference. They did not.** With all routers at 0.12 of a core, the backlog of unread requests exceeds the transport's timeout, so most attempts end without any reply.
And the late ends were receipts, which waited in that backlog. A connection that has just been given a receipt now skips it once.
In one run on 8 cores, that left 2,475 late ends and 15,632 bad requests. **Transports still do worse than plain clients when all routers are that slow.**

## The first second of a slowdown

In a run of coding agents' traffic at a tenth of the fleet, two routers dropped to 0.3 of a core, and 53 first tokens were late. Their workers needed 0.39 of a core, and got 0.18, because they also waited for a CPU.
One iteration of the event loop then took 250 to 400 ms. Of its 55 to 80 ms of CPU time, requests got one slice of 10 ms. The weights took 1.2 s to move the load.

Two weighted routers of one worker, with 70 links and 150 turns/s each, reproduce it. One gets 0.2 of a core twice, for 4 s each. At 0.3 of a core no request was bad in any run.

| Variant | Bad requests, by run | `router-slowdown.yaml`, on 8 cores: bad; long gaps without a fault |
| --- | --- | --- |
| **Unchanged (kept)** | 198, 61, 40 | 15,632; 0.9% |
| The weight falls after two late ticks instead of three | 105, 168 | Not run |
| That, and waiting requests get half of the CPU time | 22, 28, 132 | 20,027; 11% |
| The same, only while the oldest has waited under 0.75 s | 65 | 20,066; 23% |
| Only the half, with a budget of 150 ms of CPU time | 129, 189, 102 | 18,520; 5% |

The spread between runs hides any gain, and each variant with more time for requests starved the streams in a lasting overload. None was kept.
A worker with under half of the CPU time that it needs cannot serve a second's arrivals in time. It would have to refuse the newest requests first, while their refusal is still timely. That was not built.

## The neighbor refused, not the slow router

A shortened `slow-routers.yaml` had [13,420 bad per million with weighted clients](stall-tolerance.md#shortened-runs-of-slow-routersyaml-with-two-workers-per-router), and nobody had traced which router refused.
**I expected the slow router's first second. But its weight falls within 0.3 to 0.6 s, and in a whole `agents.yaml` at a tenth its throttle cost one request.**

Two routers of two workers, with 390 plain requests/s per worker and 48 replicas, reproduce the miss. One gets 0.3 of a core for 24 s. A log of every tick showed the cause.
The weights moved four fifths of the requests to the neighbor. It took that steep rise for a surge, and limited each worker to 500 requests/s to keep its streams smooth.
Its load thus stayed near 1, and its weight at three times the slow router's, so the requests kept coming. It refused half of the attempts, while the slow router refused almost none.

| Option | Verdict |
| --- | --- |
| A weight that falls to 0 as the admission limit nears | Not built. The limit moves by a third from tick to tick, and a balancer polls twice a second. In a real surge all weights would be noise around 0. |
| No surge control behind a balancer | Not built. A real surge would then harm the open streams. |
| **A surge is judged on the mean streams per worker of the loaded routers** | Chosen. Siblings already do that. Moving requests leaves the mean unchanged, and a surge raises it. The supervisors' probes of each other's weights carry the counts. |

The two versions ran alternately on 20 shared AMD EPYC vCPUs, with 73,578 requests per run. In the third pair the vCPUs waited 560 s per run for their host, and both runs were invalid.

| | Before | With the routers' mean |
| --- | --- | --- |
| Bad requests | 7,348, 0, 15,773 | 0, 0, 562 |
| Late refusals without a fault | 0, 0, 7,690 | 0, 0, 0 |
| Streams with a long gap, without a fault | 14%, 0.4%, 83% | 3.2%, 2.2%, 67% |

**The price:** the neighbor carries up to 5,000 streams per worker, three times the planned load, so `smooth_streams` broke in every run. The old code kept it in the one run in which it stayed just under its limit.

An earlier set of six runs was void: I had given it 24 replicas, which held only three quarters of the load.

**Static clients remain a miss.** One router with 440 requests/s per worker and 0.3 of a core had 16,096 to 20,707 bad requests in those runs, of about 21,000 during the throttle, with either version.
Such a worker needs about 0.35 of a core at the longest interval. Once it refuses, each request comes three times, and the refusals take the CPU time that could have served most of them.
Only `x-should-retry: false` on every such refusal would end that. It was not built, since a client would then get an error where it now gets a late answer.

## The whole scenario

`slow-routers.yaml` (seed 23, 560 s) ran once per kind of client at 4264ecdb, at a tenth of the fleet, on 32 shared AMD EPYC vCPUs. Both runs were valid, with at most 0.1% of steal time.
Each had four unpinned routers of two workers. Static clients had one router per geography. For weighted clients, 60% of the traffic came from the eastern US and 40% from the western, with two routers in each.
So workers had 1,500 to 3,500 streams in the first layout, and 2,000 or 3,000 in the second, and not all the scenario's 3,100.

| | Weighted | Static |
| --- | --- | --- |
| Bad before 380 s, of 934,270 (the target is 93) | 3 | 0 |
| Late ends, of streams that were open when the busiest router fell to 0.12 of a core | 575 | 1,754 |
| Refused | 796 | 15,152 |
| Late first tokens after 380 s | 341 | 99 |
| Timeouts | 0 | **19,539** |
| Interrupted, when a worker stopped | 2,165 | 2,713 |
| Long gaps without a fault | 0.22% | 0.05% |
| Promises | All held | **`fast_refusal` broke:** 596 late refusals and 39 long waits |

**The weighted run met the target. The static one met its first part only:** the starved router must refuse, and not time out. The seed also spared it, since 0.3 of a core fell on its lightest router.
An earlier static run, of 8d38adc on another machine, had no timeout at 0.12. Whether the code or the machine makes the difference was not traced, and neither were the late refusals.
