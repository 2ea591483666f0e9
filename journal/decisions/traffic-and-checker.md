# The traffic generator and the checker

## Problem

The peak run is 37.5 million requests, 200,000 open streams and 6 million events per second. Clients must keep an
open-loop schedule (p99 lag under 20 ms) and check every byte, and the result must be scored on one machine.

All figures come from `benchmarks/simulation/` on a 32-core AMD EPYC virtual machine shared with other work, at load
averages from 14 to over 300. They are single runs unless stated, so differences of a few points of CPU are noise.

## Generator

The goal was 3,000 streams per core under 60% CPU. **It was missed**: 2,300 streams take 68% at three tokens per read,
and 1,200 take 64% at one.

| version, 3,000 streams, 3 tokens per read | user + system CPU | p99 lag |
| --- | --- | --- |
| uvloop protocol, httptools, each event parsed at the end, requests started by a timer | 56 + 37%, 56 + 38% | 108 ms, 31 ms |
| Reads also start due requests (load average 316) | 47 + 16% | 12 ms |
| Events merged with `bytes.replace` before parsing | 48 + 34% | 6.2 ms |
| Events merged with strided copies | 46 + 38% | 4.7 ms |

- **The wrong guess was that Python's work per token would dominate.** In a hot loop, receiving an event costs 1.2 µs
  and judging it 1.7 µs: 26% of a core. The real process spent about 30 µs per read. `perf` put 41% in the kernel and
  the rest flat, with trivial functions that first touch a connection (`sock_poll`, `uv__io_poll`, uvloop's buffer
  allocation) near the top, which suggests cache misses. Only fewer reads would gain much, and reading later would blur
  the token gaps that the generator is there to measure.
- **Lag came from the loop, not from lack of CPU.** libuv runs timers only after a batch of reads, and polls again up to
  48 times while batches are full. Each read already takes the time, so it now compares that with the next due time. At
  one token per read, where the process is saturated, p99 lag fell from 1,108 ms to 5 ms.
- **That fix hid overload.** The saturated generator kept its schedule, yet 4% of its requests were bad, with no wrong text and
  a p99 first token of 2.65 s from a server that answers at once. New connections need several loop iterations, and those
  had become very long. Time spent in iterations over 200 ms is now recorded, and 5% of it makes a run invalid. Small runs,
  whose routers do not merge tokens, get one generator per 1,200 streams.
- **Verifying in bulk.** Deleting the repeated envelope with `bytes.replace` gained almost nothing: parsing went from 1.05
  to 0.98 µs per token. Token events have equal lengths, so five strided copies extract the text, and one comparison
  verifies every other byte: 0.10 µs. Any difference falls back to parsing each event. Computing the expected answer, 0.4 µs, is
  what remains.
- **No gain:** a list of reads instead of a growing `bytearray` (58 and 56% against 59 and 57%, side by side at 2,000 streams).
- **Polling.** A `send()` to a process asleep in epoll also pays for the wake-up, which a router would not pay for a remote
  client. From 300 streams the generator sleeps 2 ms outside epoll. Its own CPU stayed at 68%, and p99 lag went from 4.2
  to 7.6 ms. The router's saving was not measured here.

One random stream per generator would be cheaper, but the traffic would then depend on the layout of the run. Every
generator instead draws all arrivals of each 100 ms with numpy, and keeps its share.

## Engine

One timer steps all streams, in a clock that runs at the replica's speed, so slow and hung engines need no other code.
It costs 1.6 to 2.0 µs per token, against a goal of under 1 µs. That is 2% of a core per replica, and was left. The token
count is in a memory-mapped header: with a periodic record, SIGKILL would lose tokens that clients had received, and work
amplification could fall below 1.

## Checker

An attempt is 62 bytes, and one generator owns all attempts of an ID. Each history is therefore scored alone, and only the
keys and a few columns are kept across files. The first version took 174 s for 37.5 million requests, half of it in
`searchsorted` with random keys and in indexing packed records. Sorting the keys first and using `take` gave 58 s, on a
somewhat less loaded machine. Peak memory is 2.7 GiB in both.

The hard decision was which attempts a replica's fault excuses. Excusing everything that overlaps any fault would excuse
most of the peak run. Asking the router would take its word. So engines log each start, and the checker joins those logs
with the faults. A notice alone excuses nothing.

A frozen or dead engine cannot log what was sent to it. Three ways to close that hole:

| Evidence | Outcome |
| --- | --- |
| The router's resume or `replica_failed` code, while any replica has a fault | The first version. A constructed history with a 9 s first token passed because an unrelated replica died meanwhile. |
| Engines' logs alone | Not built. A request sent to a paused replica waits out the stall timeout, and would break a promise from which it is exempt. |
| **A capture in the emulated network** | It sits above TLS, holds references to a connection's last second of writes, and extracts request IDs only after a silence or a close. `examples/short/stream-faults.yaml` recorded 94 IDs among 2,868 requests, and passed. It runs only in scenarios that silence replicas. |

Counting hung replicas as lost opened a new excuse: short pauses within one load time added up to "more than the largest
cloud". A loss now counts only until its replica is ready again. Timing resumes by every fault within an attempt also
counted smooth handovers as kills, because the replica died a few seconds later. The first fault now decides.

`refused_with_room_per_million` compares capacity with the streams that clients really asked for, not with their expectation.
At 10,000 streams, Poisson noise alone is a third of the 3% margin. With these scores the synthetic run takes 57 s and 3.2 GiB.

## Request kinds and merged events

Agents now merge a flush's tokens into one event, so events differ in length and the strided copies no longer apply. They were
deleted. Judging one answer of 234 tokens, the best of 15 rounds on a machine whose speed varied by a factor of 1.7:

| Events | Strided copies | Every event decoded, with labels and usage |
| --- | --- | --- |
| One per token | 66 µs | 384 to 430 µs |
| One per three tokens | 111 µs | 126 to 194 µs |

Smaller reads pay for that. At 2,300 streams and three tokens per read, alternating three times: 58, 61 and 58% of a core before;
49, 52 and 53% with merged events; 50, 62 and 68% with one event per token; 50, 60 and 50% with conversations of all kinds (2,100
streams). The p99 lag was 7 to 8 ms before and 9 to 21 ms after, but the cores were saturated by other work, and in a second
series the old version reached 23 ms too. The test that counts was 200 s at 25,000 requests/s on 88 generators: a p99 lag of
4.3 ms, with the busiest at 56% of its core.

## Conversations

25,000 requests/s of coding conversations are 1.7 million users, nearly all idle at any moment. Pinning each user to a generator would
be cheapest, but would pin it to a router too, which flatters any router that keeps its own prefix tree. So every generator
enumerates all turns. Offsets are sorted, and each row of the trace keeps a cursor into them, so a slice touches only the rows that are
due: 1.5% of a core, against 0.6% for Poisson arrivals.

Prompts used to be slices of a 256 KiB corpus, whose 262,144 starts would have made strangers share a cache entry. Each text now begins
with a digest. The infinite cache of the reference cost starts empty, as the engines' do: on that trace it misses 92% of the tokens at
time 0, 17% at the end of a 300 s ramp and 7% at 600 s. The steady-state share would have sized the first fleet at a fifth of the need.

## Ephemeral ports

When a throttled router stopped answering, its waiting clients used up the host's 16,384 ephemeral ports within 10 s. Failing `connect()`
calls then stalled the generators (p99 lag 15 s), and the remaining two minutes of the run meant nothing. Each generator now
reaches its own host's routers from a loopback address of its own.

## How the checker reads the promises

| subject | rule |
| --- | --- |
| A fault affected an attempt | Its router was killed, paused, throttled or partitioned meanwhile. Or its own replica was killed, paused, slowed or partitioned, or handed it over under notice. Faults of other replicas, controllers, ledgers and stores affect nothing. Times match within 0.1 s. |
| Its own replica | The engine logged the request, or the emulated network saw a router write its ID to that replica. |
| Wrong text | Reasoning, content or arguments differ from the expected ones, also by having the right tokens under the wrong label. |
| Waiting in a queue | Time to the first content or the failure, less the round trip, `first_token_s` and the request's own prefill of uncached tokens. |
| Ready | By the engine's log, until a crash, a kill or the machine's termination, and not while hung or paused. |
| No market will sell what is missing | All markets together offer fewer machines that can boot, or fewer regions, than the floor lacks. Loading machines count as bought; hung ones and those under notice as missing. |
| A loss beyond the largest cloud | Counts the replicas that faults took within one load time and that are not yet ready again. |
| A fault that leaves a launch unresolved | An API outage in its region, a fault of a controller or the control store, or a partition of regions. |
| After the last fault | `is_settling_observed` is false if the run ended less than 60 s after it. |

A `finish_reason`, a usage event or `[DONE]` alone marks a response as complete, because some client would take each as success.

## Cost of the tools

At 25,000 requests/s on 88 generators with a core each, the busiest used 56% of it, and the p99 lag was 4.3 ms.
The table is from a 32-core AMD EPYC virtual machine that was oversubscribed by other work. For benchmarks, `python -m spotmesh.sim.traffic D INDEX`
runs one generator against the routers in `D/run.json`, where `is_streaming` and `reuses_connections` may be `false`.

| `python -m benchmarks.simulation.` | result |
| --- | --- |
| `generator --streams 2300 --tokens-per-read 3` | 49 to 53% of a core in three runs |
| `engine` | 3.6 to 5.4 µs per token, by kind, with the agent's assembly of events |
| `checker` | 37.5 million requests in 57 s and 3.2 GiB |
