# The CPU cost of a simulated request

## Problem

A request cost 1.7 ms in its generator and 1.8 ms in its replica, against 1.4 ms in its router. The harness was therefore most of a large run, and its
saturation spoiled the measurements. The goal was half of each, with every byte still checked. **It was missed:** the generator now takes about two thirds of its
former time, and the replica is unchanged.

## Generator

An [earlier profile](traffic-and-checker.md) had found that only fewer reads would gain much, and that reading later would blur the token gaps.
But an edge-triggered epoll reports each arrival without a read. So the generator now takes the time from the event, and reads the middle of an answer once per
32 arrivals. It reads at once near the first token, the end, a hang-up or a pause, and after 0.2 s of silence. If a late read has chunks without tokens, it
assumes the worst order, so a gap is never underestimated. Connections with TLS are still read at each arrival.

The figures are shares of a core, as user + system, from `benchmarks.simulation.generator`. Both versions ran at the same time, three times each, on a machine with
a load average of about 60 on 32 cores. That load inflates both, and some of these runs had a p99 lag over 20 ms.

| Streams, tokens per arrival | Before | After | Ratio of the sums |
| --- | --- | --- | --- |
| 2,300, 3 | 37 + 21%, 37 + 20%, 39 + 21% | 32 + 8%, 32 + 8%, 33 + 9% | 0.69, 0.70, 0.70 |
| 1,200, 1 | 34 + 27%, 37 + 26%, 39 + 29% | 30 + 12%, 30 + 11%, 34 + 10% | 0.69, 0.65, 0.65 |

Each step by itself, in single runs at 2,300 streams and 3 tokens:

| Change | Result |
| --- | --- |
| Arrival times in a Python list per stream | 35 + 9%. The scan for silent sockets was a tenth of the profile. |
| Arrival times in numpy arrays, indexed by descriptor | 32 + 8% |
| A garbage collection threshold of 10,000 | No gain: 32 + 9% with and without. Removed. |
| Polling every 4 ms instead of every 2 ms | No gain: 32 + 9% against 32 + 10%. |

We had expected the user time to fall with the reads. It hardly did, because each HTTP chunk and each event is still parsed. At one token per arrival,
the profile is now flat: a fifth for judging, a quarter for parsing HTTP, a sixth for epoll and `read`, and a twelfth for sending.
Merging equal events before the judge decodes them could save a tenth at most, and would complicate the code on which every verdict rests. It was not built.

### A second round

Each change by itself, side by side with the unchanged generator, at 1,500 streams and two tokens per arrival. The load average was 30 to 40 on 32 cores.

| Change | Milliseconds per request: without | with | Kept |
| --- | --- | --- | --- |
| The judge merges a run of events that differ only in their text | 1.77, 1.67, 1.51 | 1.66, 1.56, 1.35 | Yes |
| The HTTP parser appends chunks to a list, without a Python callback | 1.77, 1.56, 1.35 | 1.77, 1.53, 1.31 | No |
| The expected text comes from a table of all 65,536 tokens | 1.77 | 1.84 | No |
| Polling every 5 ms | 1.56, 1.35 | 1.46, 1.41 | No |
| 64 arrivals per read | 1.56, 1.35 | 1.54, 1.30 | No |
| Timeouts are scanned every 90 ms | 1.56, 1.35 | 1.57, 1.30 | No |
| Conversations and resuming clients: an ended exchange drops its callback (in consecutive runs) | 2.07 | 1.71 | Yes |

In the first of those runs, 0.3.0 took 2.4 ms, so the ratio with the merge is 0.68. Routers now flush two tokens at a time instead of three, so
`count_generators` plans for 60,000 tokens/s instead of 75,000: it starts more generators than before, not fewer.

The merge still checks every byte: it compares the bytes between the texts with one event that it has decoded. A property test damages events, and requires
the same verdict with and without it. The table of tokens was twice as fast in a loop, and slower in the generator, where its 3 MB miss the cache.

The callback formed a reference cycle with each resuming client. Full collections then took up to 179 ms, which clients record as gaps in their streams.
Without the cycle, 50 s had no full collection, the longest lag of the schedule fell from 181 to 27 ms, and memory from 250 to 140 MiB.

### A third round, with coding agents' traffic

Conversations, tool calls and resuming clients cost 1.9 to 2.2 ms per request. The goal was half again. **It was missed: 0.83.** The figures are from
`benchmarks.simulation.generator --compare` at 1,800 streams and two tokens per arrival, all versions at the same time. Each row is one run.

| Change | Milliseconds per request: without | with | Cores | Kept |
| --- | --- | --- | --- | --- |
| A whole response's records are merged before the transport parses them, the HTTP parser appends to a list, and the end is read later | 1.72 | 1.54 | Shared | Yes |
| The same, with a text verified instead of generated, and timeouts listed twice a second | 1.95 | 1.77 | Reserved | Yes |
| Then polling every 5 ms instead of 2. The p99 lag rose from 7.2 to 9.9 ms. | 1.77 | 1.61 | Reserved | Yes |

So the second pair of changes gained nothing that these runs can show, although it removed 3% of the profile's samples. A run of six versions on five cores saturated them, and is void.

I had expected 0.6 from the profile's shares. But the code that replaced a function was nearly as slow: verifying 240 tokens takes 26 µs in a loop, and about 80 µs in
the generator. It sleeps between requests, so its caches are always cold. The profile is flat again: 22% in the kernel, about 11% in `malloc` and `free`, and no function over 9%.
What remains is about eight Python objects per record. Parsing whole responses with numpy would save an estimated 15%, in the code on which every verdict rests. It was not built.

| Idea | Why it was dropped |
| --- | --- |
| Kernel receive timestamps (`SO_TIMESTAMPNS`), so that a generator's stall blurs no gap | TCP merges unread segments. Six sends, 67 ms apart, were all read with the time of the last. |
| Building conversation bodies incrementally | Prompts and bodies are 5% of the profile. |
| Health polls per host | They are 2% of the profile, since a generator polls only its own geography. |
| 64 arrivals per read | No gain in the second round, and the test of exact gaps failed with it. |

### What made runs invalid

A valid run sends 99% of its requests within 20 ms. Two causes of longer delays were the harness's own:

- **The last generator of a host shared its CPU with the network.** In [the peak run](../measurements/peak-full-scale.md) it was pinned to CPU 6, where 30 of 32 hosts ran
  the tunnel's kernel worker. It stalled longest on all 32: 12.8 s on average, against 5.5 and 5.6 s. Generators now share all CPUs that no worker has.
- **Garbage collections paused the loop for up to 36 ms,** about every 10 s, and found nothing. The first round had dropped a higher threshold because it saved no CPU time. I had not looked at the pauses.

They do not explain all. The other two generators were over 20 ms late for 1.9% of that run: 0.3% on the 15 hosts with under 10% of steal time, and 3.3% on the other 17.

## Replica

py-spy sampled one replica at about 270 streams for 20 s. 39% of the samples were inside the event loop, where py-spy cannot tell work from waiting for a CPU.
The engine's steps were 24%, and over half of that was the agent's answer path, which they call. The rest was the agent's outbox, links, admission and
ticks. So the simulator's own code is about a quarter of the replica's Python time, and removing all of it would not halve the cost.
Only a fake agent would, and a run must test the real one.

A second profile, at 128 links, was flat too: 29% for writing frames, 21% for the engine's steps with the answer path, 12% for statuses, 9% for taking outputs and 14% for starting
requests. [Four small changes](link-budget.md#an-agents-cpu-time) gained 0 to 6% each. At 32 links a request costs 3.3 to 3.6 ms on this busy machine, in 0.3.0 and now.
The engine could emit once per flush instead of once per step, which would save an estimated 15%. That was not built: a step that ran 10 ms late would then miss
its flush, and double a token gap that the run is meant to measure.

A third round tried both remedies, side by side in `benchmarks.scale.agent_links` with 48 links, conversations and a flush every 67 ms, on busy shared cores.
The figures are milliseconds per request in three runs. **The halving was missed again, and nothing was gained.**

| Engine | With it | Unchanged engine | Kept |
| --- | --- | --- | --- |
| It computes 256 tokens ahead in one loop, and each step slices that text | 3.71, 4.64, 4.90 | 3.71, 4.43, 4.62 | No |
| The same, and it emits once per flush unless a step is within 2 ms of the flush | 3.61, 4.26, 4.51, and 4.59, 4.81, 4.76 | 3.71, 4.43, 4.62, and 4.86, 4.90, 4.84 | No |
| It emits once per flush, without computing ahead | 4.74, 5.10, 4.94 | 4.86, 4.90, 4.84 | No |

The text that was computed ahead probably costs a cache miss per step. Emitting per flush gained 3%, but the engine must then know the agent's flush instants, and a wrong order of two timers
would double a measured gap. The engine's own code is about a sixth of the profile: the decoder has 9%, and the prefix cache 2%. Flushes have 37%.

Two changes stayed, for fidelity. An overdue step keeps its timer, so it runs before the flush that follows it. And batches follow a stream's current flush interval, and stop while the agent needs single tokens.

A fourth profile, at 48 links with the playout, had 15,025 samples at 2.6 ms per request. The engine's steps with the answer path took 40%, flushes 28%, and starting requests 15%.
The largest single functions were the write of a frame (13%), the decoder's loop (10%) and the playout's assignment (8%). All three had been rewritten before, so nothing was changed.

## A stall that fed itself

In a run on an overloaded machine, a generator stalled for over 1.75 s. Its timeout scan then ran before its reads, and took every stream for silent. All its resuming
clients reconnected, which prolonged the stall: 1.2 million attempts for 155,000 requests, and almost no good request for the remaining 400 s. A generator now leaves its own
stalls out of a router's silence.
