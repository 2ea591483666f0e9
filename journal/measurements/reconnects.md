# Reconnects: pauses, real clients and the agent's cost

These belong to [streams that survive a router](../decisions/streams-survive-routers.md). All ran on one shared machine of 32 cores. Runs without reserved cores had a load average of 45 to 95.

## A worker killed at its rated load

The targets were that every stream completes, a p99 pause under 1 s, and a work amplification of at most 1.01.
`benchmarks/scenarios/worker-kill.yaml` ran on 12 reserved cores, with pinned routers and idle survivors. Every stream completed, and the amplification was 1.000.

| Reconnects | Surviving workers | Pause, p50 | p99 | Bad requests | Valid | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 1,634 | 2 | 0.43 s | 0.57 s | 0 of 7,221 | Yes | 0.3% |
| 1,637 | 2 | 0.41 s | 0.51 s | 0 of 7,221 | Yes | 1.1% |
| 1,634 | 2 | 0.50 s | 0.64 s | 0 of 7,221 | Yes | 1.1% |
| 1,640 | 1 | 0.73 s | 1.15 s | 16 refused, after up to 0.9 s | Yes | 0.3% |
| 1,640, with receipts | 1, on 10 reserved cores | 0.91 s | 1.19 s | 0 of 7,221 | Yes | 6.9% |
| 2,971 | 2 | 0.91 s | 1.18 s | 0 of 13,191 | No: generators lagged by 50 ms | 0.7% |

**One survivor missed the target.** Its streams got their next token at an even 470 µs each, so the pause is its CPU time. In a profile on starved cores, no step took over a quarter of a reconnect.
Skipping the body's parse, and batching the Attach messages, would save about 12% by that profile, where 20% are needed. Both were [built later](#one-survivor).

In a larger run, 72 of the 85 late first tokens around a router's death were its own requests in prefill. Their reconnects waited at the sibling behind all others, and many timed out.
A streaming reconnect without output is now served like a new request. Its gain was not measured alone. With it, `agents.yaml` at a tenth of its fleet had 1 and 0 bad requests at its two router deaths,
with 5,119 reconnects and a p99 pause of 2.1 s. That run preceded the changes in the next section.

**Kills between the commit and the marker.** In a patched copy, each of six workers killed itself when it received a grant, before the marker, about every 10 s.
There were 71 kills in 120 s, with 228 streams waiting for their commit. All 11,692 scored requests completed, so no ID was used up, and the amplification was 1.001.
The cores were shared. The checker did not know of the kills, so it reported 85 connections that closed without a response.

### One survivor

A sampling profiler ran in the surviving worker from the first reconnect to the 99th percentile of the replays. The cores were crowded, so the table has CPU time, from one run each.
Some rows overlap, and both totals include the profiler.

| Milliseconds | Before | After |
| --- | --- | --- |
| Accepting connections, and parsing HTTP | 170 | 113 |
| Admitting reconnects | 288 | 76 |
| Parsing JSON, also of new requests | 112 | 33 |
| Writing to links | 109 | 26 |
| New requests | 237 | 114 |
| Sending tokens | 206 | 67 |
| All | 1,571 | 726 |

**A wrong guess:** that the gain would be only the 12% of the two removed steps. New requests, tokens and commits keep arriving during the takeover, so a shorter one also has less of that work.
The crowded cores exaggerate this effect.

- **Batches.** A replica gets all Attach messages of an iteration in one write. In these runs, deferred reconnects also got a whole time slice while no socket waited, instead of eight per iteration. That part was reverted afterwards (3afe9dde), since requests that had waited through a pause went before new ones.
- **No second parse.** The cursor has the fields that the first router parsed, since it authenticates the body. A body that the parser repaired, or one with a long `user`, is parsed again.

The versions then alternated on 10 reserved cores without steal time. Every run was valid, with about 1,610 reconnects, no bad request among 7,221, and an amplification of 1.000.

| Code | Pause, p50 | p99 |
| --- | --- | --- |
| Before | 0.72, 0.67, 0.58 s | 0.94, 0.98, 0.75 s |
| Batches alone | 0.65 s | 0.77 s |
| Both | 0.55, 0.47, 0.67 s | 0.65, 0.54, 0.79 s |
| Release 0.4.0, which lacks the time slice. These runs came an hour later, without alternation. | 0.57, 0.49, 0.50 s | 0.70, 0.62, 0.66 s |

The mean p99 fell by a quarter, but the ranges overlap, and one run does not separate the two changes. The earlier code also stayed just under 1 s here, so the 1.19 s above was partly its steal time.
The time slice made no measurable difference. The median client sent its reconnect 0.15 s after the kill.

A body that arrives in several reads is still scanned for the JSON limits, although a reconnect no longer needs that. It matters only for long prompts, and was not measured.

### Earlier runs on shared cores

None was valid, because the generators lagged. The worker had about 2,900 streams. Routers were pinned, but other processes shared their CPUs.

| Surviving workers | Generators | Pause, p50 | p99 | Streams given up | Amplification | Bad requests | Generators' p99 lag | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 idle | 12 | 0.76 s | 1.11 s | 0 | 1.0002 | 0 | 29 ms | 0% |
| 4 idle | 12 | 0.95 s | 1.86 s | 0 | 1.0002 | 71 | 22 ms | 2% |
| 4 idle | 3 | 1.29 s | 1.95 s | 0 | 1.0002 | 143 | 289 ms | 0.1% |
| 4 idle | 3 | 1.47 s | 2.15 s | 0 | 1.0004 | 247 | 185 ms | 13.5% |
| 1 idle | 3 | 1.63 s | 2.36 s | 0 | 1.0002 | 685 | 210 ms | 0% |
| 1 idle | 3 | 2.14 s | 3.28 s | 0 | 1.0003 | 1,017 | 313 ms | 0.1% |
| 1 idle | 3 | 3.06 s | 5.57 s | 0 | 1.0006 | 2,002 | 643 ms | 0% |
| 2 at their rated load | 8 | 1.14 s | 2.05 s | 0 | 1.0002 | 157 of 45,058 | 178 ms | 1% |
| 4 at half of it, not pinned | 8 | 8.7 s | 20.7 s | 2,559 | 1.36 | 39,986 of 45,058 | 4.7 s | 0.4% |

The first seven runs had 13,191 requests. The last two had three busy routers, and preceded the doubling of the read timeout. In the last, the host was starved before the kill,
and generators stalled for up to 64 s in all. It violated the rules that a chain must complete. No run had a wrong text or a second completion.
One more run killed the idle router by mistake.

The pause is CPU time. A router handled a reconnect in 470 µs and a new request in 390 µs, with cold caches and a body of 8 KB. Parsing the body was 30% of that, and the cursor 17%.
So one survivor needs about 1.4 s for 2,900 reconnects, and four need a quarter of it. Clients matter as much: three generators sent most reconnects 0.5 to 1 s after the kill.

In five runs one stream ended with an error event. In the three that I read, it was a duplicate of a completed ID, whose router died before the claim's verdict.
It reattached, and its commit was refused.

## Real clients and llama.cpp

`examples/real_engine/check_reconnect.py` ran SmolLM2-135M in a network namespace with only loopback. It sends SIGKILL to the router after 20 tokens,
and compares the text with an uninterrupted answer at temperature 0. Each case ran once.

| Client | Router killed | Router and agent killed |
| --- | --- | --- |
| Python, OpenAI 3.79 and Anthropic 2.25: chat, responses and messages streamed, completions whole | 4 of 4, nothing generated again | 4 of 4 |
| Node 20, OpenAI 6.49 and Anthropic 1.25: the same | 4 of 4, nothing generated again | Not run |
| Codex 0.183 through `spotmesh proxy` | 1 of 1, nothing generated again | Not run |

With receipts, the Python client sets its own ID. On three cores, 11 of the 13 cases passed. Codex, and Python's completions with both killed, had the right text,
but one further move away from a slow engine, which the script counts as a failure. Both passed on five cores. Two attempts on shared cores ended without a result, because the engines were starved.

An earlier run passed three cases and then failed with `invalid_cursor`: I changed the cursor's key while it ran, so its two routers had different code.

## The router's cost

One worker served 200 requests/s and 1,600 streams, of which 55% ended in a withheld tool call. Agents flushed every 100 ms, as for a busy worker. Shorter intervals make the share smaller.
The variants ran at the same time on six reserved cores. The figures are the worker's cores over 30 s.

| Code | Resuming clients | Plain clients | Ratio | Release 0.3.0, plain |
| --- | --- | --- | --- | --- |
| At first | 0.291 | 0.261 | 1.12 | 0.231 |
| Half as many heartbeats, found by comprehensions, and no separate hash of the body | 0.263, 0.275, 0.272 | 0.236, 0.246, 0.245 | 1.11 to 1.12 | 0.213, 0.227, 0.253 |
| AES-GCM, and fewer checks for renewal | 0.300, 0.299, 0.305 | 0.268, 0.270, 0.273 | 1.11 to 1.12 | 0.250, 0.260, 0.266 |

**The target of 1.10 is missed,** and the cuts are within the noise. In a profile of the second row, the envelope's extra writes took 2.9% of the time, the cursor's encryption 1.7%, and the checks for silence and renewal 1.7%.
Sending the head together with the first token would save about one point. It was not built, because a router's death would then leave requests in prefill without a cursor.
For plain clients the envelope adds only a call through `Responder` at each end of a response. The difference from 0.3.0 includes commit confirmations and all other changes.
Three more comparisons on shared cores gave 1.12, 1.13 and, in an overloaded run, 1.00.

## The agent's cost

The target is 1.2 times the CPU time. `python -m benchmarks.retention` runs 100 answers of 200 tokens, with and without retention, at the same time on one CPU.

| Engine | Tokens per flush | Without, per token | With | Ratios of five pairs | Retained per token |
| --- | --- | --- | --- | --- | --- |
| HTTP | 1 | 83.2 µs | 86.1 µs | 1.03 to 1.05 | 210 B |
| HTTP | 5 | 81.6 µs | 82.5 µs | 0.99 to 1.02 | 60 B |
| Sleeping | 1 | 15.6 µs | 17.6 µs | 1.10 to 1.19 | 214 B |
| Sleeping | 5 | 10.6 µs | 11.1 µs | 1.00 to 1.12 | 57 B |

A later run, with receipts, gave 1.02 to 1.04, 1.00 to 1.02, 1.08 to 1.14 and 1.05 to 1.12 for the four rows.

The benchmark first alternated its runs, with 200 answers. The same code then gave 1.09 to 1.51 in the third row, 1.00 to 1.17 in the fourth, and at most 1.10 over HTTP.
That spread is why the runs now share a CPU. The first recorder gave 1.27 to 1.30 and 1.05 to 1.38, and at most 1.16 over HTTP.

## The model

`python -m tests.router.streams.reconnect_model` found no violation in 268,792, 797,218 and 39,054 states at three bounds, nor in 20,000 longer random runs.
With acknowledgments, the same bounds have 771,240, 1,319,413 and 55,731 states, again without a violation. The model does not include claims, admission or a transport's new ID.

With receipts, the model has four modes. Nine exhaustive searches of 13,000 to 4.7 million states found no violation, nor did 20,000 random runs in each of two modes.
I stopped the rest for their time. Each mode has 400 random runs in the tests.
