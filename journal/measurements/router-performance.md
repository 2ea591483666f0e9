# Tuning the router

[docs/reference/performance.md](../../docs/reference/performance.md) has the method and the results. The aim was twice HAProxy's streams per
core, at 1.5 times less CPU per token and within 1.4 times the `send()` floor. We reached about 1.7, 1.4 and 1.45 to 1.6,
and almost all of that was already in the `baseline` tag: it comes from reading one frame per 50 tokens.

## Where the time goes

At 2,000 streams, `send()` is 61% of a worker, the rest of the per-token loop about 13%, and requests about 5%. No
other line reaches 2%. The Python part is bound by memory latency, because a stream's objects leave the caches between
two of its tokens. Removing all per-token Python would gain about an eighth, so only fewer sends gain much.

## Changes, each by itself

| Change | Measure | Before | After |
|---|---|---|---|
| Queue links instead of streams, and touch fewer objects per token | µs per token, 1,000 streams, 6 runs | 16.8 (16.3-17.7) | 16.1 (15.4-16.7) |
| | 2,200 streams, 4 runs | 14.9 (14.4-15.2) | 14.4 (14.1-15.0) |
| | 4,500 streams, merged, 4 runs | 7.0 (6.7-7.3) | 6.8 (6.3-6.9) |
| Agents forward non-streaming chunks twice a second | µs per request, 3 runs | 842 (809-868) | 507 (497-514) |
| Reno instead of BBR | µs per token, 1,000 streams, 4 runs | 16.2 (16.0-16.9) | 16.6 (16.0-16.8) |
| A limit on open streams | p99 gap in ms at 3 times the CPU limit | 572, 785 | 179 to 320, 6 runs |

The first gain is 3 to 4%, its ranges overlap, and the capacity search cannot resolve it. It stays
because serving the least recently served link bounds a gap by one round. Reno gains nothing on loopback
(HAProxy gained 5%); it was chosen for links between machines. Non-streaming was the worst shape beside HAProxy, at
4.3 times its cost. It is now 3.3 times, like any other request.

## What did not help

These ran on a busy machine, as alternating variants in one process or as the share of `send()` in a profile.

| Attempt | Result |
|---|---|
| Format a whole frame first, then `map(send)` with no bytecode between sends | 15.3 µs against 14.7 for one plain loop |
| Append and format in C-level passes, hoping that cache misses overlap | 16.0 µs against 15.3 |
| `os.write` on descriptors | the same time as `send()` |
| `join` with a table of size lines, or a shared template plus the stream's ID | 14.7 to 14.8 µs against 14.7 |
| Not appending to the stream's text (an upper bound: resumes need it) | 13.7 µs against 14.7; not worth a deferred log |
| Sleeping 5 or 11 ms between batches, for fewer wake-ups | `send()` stayed at 56 to 57% |
| Debian's profile-optimized CPython | 58% against 57% |
| Transparent huge pages for the heap | 60% against 57%, but 16.1 against 16.1 µs on a quiet machine |

### An upper bound

The targets need about 15% less CPU time per token. In a profile at 2,000 streams, user space was 38% of a worker. Timers put
78 to 80% in the token loop, of which `send()` is 57, 8% in reading requests and 7% in reading frames. So the loop's Python is about a fifth,
more than the eighth above.

Three variants were made **incorrect on purpose**, to bound what a redesign could gain. They keep no text for a resume, use one event template
for all streams, ignore short writes, and touch no stream object. Each shared a core with the unchanged code, at 600 streams each.

| Variant | Ratio of CPU time per token, 4 runs |
|---|---|
| An unchanged copy | 1.00 (0.99-1.02) |
| A plain loop of `os.write` | 0.92 (0.90-0.95) |
| Formatting and writing in C-level passes | 0.92 (0.88-0.95) |
| The same, with one io_uring submission per frame | 0.92 (0.86-0.94) |

On a saturated core the bound is higher: `tcp_sendmsg` was 55 to 56% of the last two variants and 46% of the unchanged code, which merged more
events (one run each). A correct design would keep only a part of that, and io_uring adds nothing. None was built.

## The cost of a request

A one-token request cost 3 times what it costs HAProxy, so we looked for a large item. There is none. It takes three
wake-ups, three reads and three writes, and ledger messages are already batched. The kernel is 36% of the time, the
interpreter 49%, and C libraries the rest. The largest functions are the two sends to the client (18% of the time
outside the event loop), parsing the body (8%) and the write to the link (7%); about 30 others take 1 to 7% each.
A refusal and a non-streaming request are as flat.

Alternating runs on a busy machine differed by 12%, which hides every gain below. So each variant ran *at the same
time and on the same core* as the unchanged code, at a quarter to a half of the usual rate. The table gives the
ratio of CPU time, as median (range). An unchanged copy measured 0.99 to 1.02, with single runs from 0.91 to 1.06, and
0.95 with 500 KB prompts.

| Attempt | Shape | Runs | Ratio |
|---|---|---|---|
| `__slots__` on links, which have over 30 attributes | one token | 6 | 0.99 (0.96-1.00) |
| Parse HTTP directly from the receive buffer | one token | 6 | 0.98 (0.97-1.02) |
| | 500 KB | 6 | 0.97 (0.92-1.07) |
| Encode a link's message directly into its frame | one token | 6 | 0.99 (0.98-1.03) |
| | 500 KB | 6 | 0.99 (0.93-1.03) |
| **The same, with a fixed mmap threshold (kept)** | 500 KB | 4 | 0.94 (0.86-0.99) |
| Encode each error's body once | refusal | 14 | 0.99 (0.94-1.03) |
| Precomputed `Retry-After` headers | refusal | 14 | 0.98 (0.92-1.00) |
| Extract the API key once | refusal | 6 | 1.00 (0.96-1.04) |
| Those three, and three more calls removed | refusal | 6 | 0.97 (0.95-0.99) |
| | one token | 6 | 1.00 (0.96-1.04) |
| Choose from a shuffled ring of links, not `random.choices` | one token | 3 | 1.00 (0.98-1.00) |
| Return early when every link is full | refusal | 14 | 0.93 (0.88-0.96) |
| One call less per non-streaming chunk | non-streaming | 5 | 1.00 (0.96-1.05) |
| No separate frame for a non-streaming answer's first chunk | non-streaming | 5 | 0.94 (0.93-0.97) |
| Debian's profile-optimized CPython | non-streaming | 5 | 1.00 (0.99-1.04) |
| `join` with a table of size lines | per token | 6 | 1.00 (0.97-1.05) |
| `os.write` on descriptors | per token | 6 | 1.00 (0.93-1.02) |
| Format a whole frame, then send | per token | 6 | 1.01 (0.97-1.04) |
| Not appending to the stream's text (an upper bound) | per token | 6 | 0.97 (0.93-1.00) |

The first guess was that wake-ups dominate. Sleeping 2 ms in every iteration of the loop, which batches about four
requests, gained only 6% (253 against 270 µs, 4 alternating runs each) and added 8 ms to the p99 TTFT. The second guess
was the number of calls, but neither fewer calls nor a faster interpreter changes a one-token request. That suggests
cache misses again; the machine has no hardware counters to confirm it.

Two attempts gain 6 to 7% and are not adopted. The early return adds a pass over all links to every admitted request,
which was not measured. The first chunk's frame also carries the replica's prefill queue, so removing it needs the
admission scenarios first.

Fixing glibc's mmap threshold at 256 KiB made a 500 KB prompt cost 1.60 (1.56-1.68) times as much, because each copy
of the body became a new mapping. One copy less recovered 6 to 12%, and a threshold of 2 MiB 23%. The threshold is now
glibc's default again. Without the fixed threshold, that copy's gain is within the noise; the shape as a whole is 2 to
11% cheaper than before (below).

## Regression check

CPU time relative to 2c2a080, which ran at the same time on other cores. No run had a wrong or incomplete answer.

| Measure | 89b1994, each run | b118451, each run | b118451, 18 runs in both orders |
|---|---|---|---|
| Per token, 1,000 streams | 0.98, 1.02, 1.06 | 0.99, 1.02, 1.03 | |
| Per token, at capacity | 0.97, 1.04, 0.94 | 1.09, 1.01, 0.95 | |
| Per token, at capacity with TLS on links | 1.03, 1.34, 1.12 | 0.90, 0.97, 0.95 | |
| Per token, 3,000 streams, merged | 0.99, 0.97, 0.96 | 0.96, 1.03, 1.17 | |
| Short completions | 1.00, 0.99, 1.01 | 1.02, 1.00, 0.98 | 1.02 (0.96-1.07) |
| 500 KB prompt | 0.98, 0.89, 0.92 | 0.93, 0.96, 0.98 | |
| Non-streaming | 1.06, 1.16, 1.09 | 1.30, 1.12, 0.97 | 1.03 (0.98-1.07) |
| One token, keep-alive | 1.04, 1.00, 0.97 | 0.92, 1.04, 1.06 | 1.03 (0.98-1.09) |
| One token, new connection | 1.06, 1.09, 1.01 | 0.96, 1.01, 1.00 | |
| One token, new TLS connection | 1.03, 1.09, 0.97 | 0.95, 1.00, 0.94 | |
| Refusal | 0.96, 1.03, 1.07 | 1.10, 1.05, 1.05 | 1.05 (1.01-1.09) |

Three runs cannot resolve a few percent: non-streaming read 1.12 at b118451, and 1.03 in 18 runs. Those 18 show that
a request became 2 to 5% more expensive; the cause was not isolated. 89b1994 read 1.09 for non-streaming
and 1.12 at capacity with TLS on links; the 12 runs below reproduce neither.
On a busy host, b118451 refused 0.7% and 0.1% of short completions in two runs, and 6% of one worker's 1,800 streams in
one. 89b1994 refused none.

Commit 8809d77 then ran 12 times on an otherwise idle machine, at the same time as 2c2a080, the `baseline` commit
(3694d5a) and a second copy of itself. A script called the benchmark's `run_case` for two cases at a time, and assigned
the cores at random in each run. Ratios are within a run, as median (range). No run had an error, and none had a
refusal outside the refusal case.

| Measure | µs: 8809d77, 2c2a080, 3694d5a | To 2c2a080 | To 3694d5a | Second copy to the first | Second copy to 2c2a080 |
|---|---|---|---|---|---|
| Per token, 1,000 streams | 15.7, 15.4, 16.1 | 1.00 (0.95-1.06) | 0.96 (0.91-1.01) | 0.98 (0.94-1.10) | 0.99 (0.95-1.07) |
| The same with TLS on links | 16.1, 16.1, 16.8 | 1.00 (0.97-1.05) | 0.95 (0.91-1.00) | 1.00 (0.96-1.01) | 1.00 (0.96-1.01) |
| 1,700 streams with TLS on links | 15.5, 15.5, 16.7 | 0.98 (0.94-1.04) | 0.94 (0.87-0.96) | 1.04 (0.99-1.12) | 1.02 (0.97-1.11) |
| Non-streaming | 471, 468, 706 | 1.02 (0.99-1.07) | 0.68 (0.66-0.75) | 1.00 (0.96-1.09) | 1.02 (0.97-1.10) |
| One token, keep-alive | 289, 283, 271 | 1.02 (0.98-1.05) | 1.06 (1.03-1.12) | 1.00 (0.95-1.03) | 1.02 (0.96-1.05) |
| Refusal | 146, 141, 135 | 1.03 (0.97-1.06) | 1.08 (1.00-1.12) | 1.02 (0.98-1.06) | 1.04 (1.02-1.07) |

The fixed load of 1,700 streams is 92% of the capacity with TLS on links; the capacity search was not repeated.
A token costs the same as in 2c2a080. Counting both copies, a refusal cost more than in 2c2a080 in 23 of 24 pairs, and
each of the two other shapes in 17 of 24, so the 3% is real and the 2% is near the resolution. A one-token request and
a refusal cost more than in 3694d5a in every pair. Most of that was already in 2c2a080 (1.05 and 1.06), and the cause
was not isolated.

The `baseline` commit's capacity was measured only beside an earlier commit (2,309 streams, 16.2 µs per token at 1,000,
297 µs per one-token request): it held 2,265 streams at 16.9 µs and 296 µs, and took 744 µs per non-streaming request.

## Overload

The first design refused everything while the backlog had been high for three ticks, and nothing otherwise. At 3 times
the limit, each period of admission added hundreds of streams, and every open stream saw the resulting gap. It also
refused the usual load whenever a virtual machine was slow for a second.

| Design, at a flush interval of 0.135 s | p99 of the longest gap, ms |
|---|---|
| All or nothing | 572, 785 |
| A limit on admissions per tick; three settings | 318, 343; 248, 274; 260, 365 |
| A limit on open streams, growing up to 1% per tick, from a 50 ms backlog | 241, 287, 290 |
| The same, growing up to 0.5%, from a 35 ms backlog | 179, 186, 279 |
| Growing up to 0.4%, from 50 ms | 255, 306, 363 |
| **That, with a floor that follows a rising load quickly (kept)** | 179, 188, 191, 254, 297, 320 |
| The kept design, from a 35 ms backlog | 174, 194, 235 |
| The kept design, after two ticks instead of three (adopted) | 184, 185, 189 |
| The kept design without garbage collection | 191, 220, 264 |

A limit on the rate fails because the backlog stays near zero until the core is saturated, so the open streams creep
past the capacity.

The router now reacts after two ticks, and its default interval is 0.17 s. Every run of that code (commit 980b1ed):

| `max_flush_interval_s` | p99 of the longest gap, ms |
|---|---|
| 0 | 75, 79, 80, 82, 87, 100 |
| 0.1 | 138, 159, 177, 182, 203, 250 |
| 0.135 | 171, 175, 182, 227, 267, 276 |
| 0.17, on the machine that ran 0 | 148, 178, 314, 365, 436, 535 |
| 0.17, on the machine that ran 0.1 and 0.135 | 209, 231, 252, 255, 286, 314 |

The default misses 250 ms in 8 of 12 runs. The three runs that favored two ticks were too few: at the same 0.135 s,
two of six further runs missed, against three of six with three ticks. With merging, an overloaded worker uses only
60 to 86% of its core. The limit also engages below capacity: in 4 of 24 reference runs, a 5 s ramp to 4,000 streams
had 10 to 24% of its requests refused at 56 to 73% of the core. The next section has the causes.

The same commit shows no regression at equal delivery. At 1,000 streams, in 12 alternating runs each, it took
15.0 (12.6-18.1) µs per token and `baseline` took 16.6 (14.5-18.1).

## Overload: why there was a backlog at 70% CPU

The aim was a gap under 250 ms in every run at 3 times the limit. **That failed.** What did improve is that a disturbed
worker no longer refuses its usual load. A trace of every tick (open streams, limit, send wait, loop lag, interval, CPU,
collections, time in sends and in requests) showed these causes:

- **The mean hid saturation.** Most ticks ran at 60% with a 1 ms backlog. Every long gap came from about 300 ms at 95%,
  in which sends, requests and collections all took 2 to 3 times as long. Why they did is not established: a probe on
  idle cores saw no such periods in 20 s, and one beside the benchmark saw a slowdown of up to 2 times.
- **Requests had priority over tokens.** One loop iteration handled every waiting request, but only about 64 sends. In
  one tick, sends got 6 ms and requests 45 ms. A round takes the sends' CPU time divided by the share that requests
  leave, whatever the flush interval.
- **Streams that began together ended together**, 8 s later, and the freed room was refilled at 2,400 admissions/s.
- **One pause counted twice**, as loop lag and then as queued sends. A 36 ms collection engaged the limit at 2,400 of
  4,000 streams and selected the 170 ms step. The limit then grew 4% per second at 55% CPU: 25% were refused.
- **An urgent second token reset its link's turn** in the send queue, so the link's batch waited a whole round.

Two suspects were not involved. Each agent already has its own flush phase, and no long gap in the traces came at a
change of the interval.

Each change by itself, on a busy machine, with the other changes of the time in place:

| Change | Case | Gap without, ms | Gap with, ms |
|---|---|---|---|
| Late sends go before requests | 3 times, with a busy loop for 0.3 s of every 3 | 351, 367, 390 | 224, 246, 253 |
| | 3,125 streams, with a busy loop for 1 s of every 3 | 305, 323, 323 | 242, 268, 274 |
| A CPU reserve while most requests are refused (not alternated) | 3 times | 235, 239, 341 | 164, 201 |
| Second tokens skip the queue, and the sustained load stops rising near saturation (only together) | 8,000 streams | 230, 265, 308 | 187, 194, 195, 204 |
| Pacing admissions while sends wait (12 runs on a quiet machine, median and worst) | 3 times | 217 (295) | 221 (343) |

The reserve costs throughput: 77,000 tokens/s against 81,000 to 128,000. **Pacing shows no gain**, and delivered 91,000
tokens/s against 114,000. It was removed in a43b767. Smaller
collections (a threshold of 2,000, not 50,000), three backlog samples, the faster recovery of the limit and the later
last step were not measured separately.

| Rejected | Result |
|---|---|
| The sustained load keeps rising in the first second of a backlog | 250 and 266 ms at 8,000 streams, against 214; one of two runs at the usual load still refused |
| Every second token skips the queue, also within a batch | 301 to 316 ms at the usual load with a busy loop, against 242 to 299; the kept form gave 266 to 316 |

Old (2c2a080) and new (4cc3eb4) ran at the same time on a quiet machine, 12 runs each. Medians, with the worst run:

| Case | Gap, old | Gap, new | Runs under 250 ms, old and new | Runs with refusals (worst share), old | New |
|---|---|---|---|---|---|
| 3 times, interval 0 | 78 (131) | 81 (89) | 12, 12 | | |
| 3 times, default | 232 (431) | 221 (343) | 7, 8 | | |
| 8,000 streams | 277 (761) | 218 (399) | 1, 9 | | |
| Ramp to 4,000 streams | | | | 3 (11%) | 3 (4%) |
| 3,125 streams | 153 (170) | 151 (179) | 12, 12 | 1 (0.04%) | 0 |
| with 80 ms stalls | 231 (242) | 229 (266) | 12, 11 | 5 (6%) | 0 |
| with 300 ms stalls | 465 (499) | 474 (495) | 0, 0 | 12 (37%) | 0 |
| with a busy loop for 1 s of every 3 | 218 (278) | 230 (544) | 9, 9 | 12 (27%) | 1 (0.7%) |

The gaps at 3 times the limit, where the difference is within the noise, and the old code was offered 10% more:

| Code | p99 of the longest gap, ms |
|---|---|
| Old | 194, 206, 211, 214, 221, 223, 240, 258, 262, 292, 296, 431 |
| New | 161, 174, 190, 193, 212, 219, 223, 232, 261, 270, 314, 343 |
| New, without pacing | 193, 197, 197, 200, 211, 214, 219, 222, 234, 252, 254, 295 |

The four new runs over 250 ms are also the four with a refusal slower than 120 ms, which suggests stalls of the machine;
they were not traced. The costs: the slowest refusal at 8,000 streams rose from 12 (124) to 27 (317) ms, throughput
there fell from 153,000 to 128,000 tokens/s, and the usual load takes 57% of the core instead of 54%. While the machine
was at its busiest, the new code refused 1.5 to 10% of the usual load under the busy loop.

**The reserve was metastable at full scale.** The benchmark's clients never retry. Real ones made 3 attempts per refused
request, which kept "most requests are refused" true after a slow period, and two routers refused up to half of their
usual load for 120 s (202,357 refusals). Since b71939b the reserve never cuts below 1.15 times a 20 s mean of the
unrefused load. The tables above precede that commit.

Commit 8809d77 has that floor and no pacing. It ran the default case at 3 times the limit beside 2c2a080, in three
batches of four runs each. Every admitted answer was correct, and neither commit refused any of the ramp to 4,000 streams.

| Code | Streams offered | Refused | CPU | p99 of the longest gap, ms | Slowest refusal, ms |
|---|---|---|---|---|---|
| 2c2a080 | 17,500 | 81% | 68% | 198, 202, 208, 214, 217, 221, 226, 237, 262, 291, 318, 348 | 17, 18, 18, 20, 21, 23, 30, 38, 44, 57, 58, 73 |
| 8809d77 | 17,600 | 80% | 75% | 174, 180, 181, 190, 190, 211, 219, 219, 220, 246, 251, 274 | 19, 23, 31, 42, 47, 48, 48, 60, 79, 115, 128, 160 |

The gap still exceeds 250 ms, in 2 of 12 runs against 4, which is within the noise. The slowest refusal is worse:
48 (160) ms against 27 (73). Sending late tokens before reading requests is the likely cause; it was not isolated.

## Batching on an oversubscribed machine

`smooth_streams` broke whenever a full thin fleet had too few cores, and the workers then used longer flush intervals. The
guess was that those intervals used up the room for stalls. **It was wrong.** The first 80 s of `overload.yaml`, at
`--stream-scale 0.05` on etcd, ran on 20 of a virtual machine's 32 cores:

| Flush interval | Streams with a gap over 250 ms | Longest gap at p50 and p99, ms | p99 TTFT, ms |
|---|---|---|---|
| At most 70 ms | 16.5%, 9.6% | 201, 365; 158, 317 | 471, 455 |
| Adaptive, as it was | 0.5%, 3.1% | 127, 239; 150, 284 | 391, 399 |
| At least 136 ms (one run) | 0 | 140, 166 | 377 |

Fewer flushes save wake-ups in agents, workers and generators alike, and that shortens everyone's wait for a CPU by more than
it adds. A trace showed why the workers batched too little: one with 535 streams waited in a run queue for 25% of the time and
never left step 0. Its CPU share was under 60%, and its backlog 2 ms, because each wait was short. On 32 cores it waited for 0.6%.

So the batching now counts the run-queue wait from `/proc/self/schedstat` as load. A worker with a core to itself is unaffected.
Three alternating pairs on 18 cores, in order:

| | Before | After |
|---|---|---|
| Streams with a gap over 250 ms | 0.31%, under 0.01%, 0.60% | 0, 0, 0.16% |
| Longest gap at p99, ms | 236, 188, 238 | 151, 198, 213 |
| Longest gap of all, ms | 357, 278, 336 | 171, 247, 276 |
| Longest gap at p50, ms | 114, 91, 109 | 139, 139, 142 |
| Routers' CPU time, s | 458, 482, 457 | 426, 421, 426 |

The price is the median. No request was bad, and all six runs held every promise: the machine was faster than during the
runs on 20 cores, for a reason that was not found, so the pairs show a margin and not a repaired failure. Time that a hypervisor
withholds is not a run-queue wait, and the change does nothing about it.

In those runs (`d8331b7`) the wait could also select the last step. That step leaves the least room for a stall, and lowers an
overloaded worker's stream limit, which follows the CPU time per flush. In five alternating benchmark runs at 3 times the limit,
that commit refused 73 to 80% of the requests, and `bf14cd1` 72 to 77%. The last step needs CPU time or a backlog again.
In four further pairs, `cf2ea7d` refused 71 to 78% against 69 to 76%, and was offered 3 to 15% more. Its p99 gap there was 214 to
250 ms against 196 to 237, and its slowest refusal 32 to 147 ms against 11 to 56. One worker at 1,800 streams took 14.6 to 17.0 µs
per token against 15.3 to 17.6. The whole of `overload.yaml` on 24 cores then had 0.44% long gaps, where `fcf119b` had 2.0% with more steal time.

## Mistakes in the benchmark

- The floor first sent to 1,000 sockets in one burst and measured 7.9 µs. In the proxies' bursts of 50 it is 8.7 µs.
- A delay bound alone does not make delivery equal: nginx held 2,877 streams under 50 ms at 1.3 events per read, and
  the router 3,192 at 1.2, which would have read as 2.07 times HAProxy. Capacity now requires at most 1.05.
- With all agents in one process they flushed together, which added about 55 ms to the merged p99 delay.
- With an engine that answers instantly, the ledger's claim appeared as 50 ms of TTFT. Engines now take 100 ms.

## Events in batches

With wire-ready chunks alone, a worker at peak load (3,125 streams, 36 links with mutual TLS, a fixed 136 ms flush) took 1,588 and 1,582 µs
per request against 1,692 and 1,558 for 8852ef3. Cache routing and the new front end had used up the saving. The profile was flat: sends took
42% of the CPU time, reading and admitting requests 17%, frames 11%, and the event loop with link TLS 20%. A request took about 275 µs, several
times its cost in a tight loop, because each of 2,000 wake-ups a second runs cold code.

| The event loop polls | µs per request, one run each, in sequence |
| --- | --- |
| At every event | 1,640 |
| Every 8 ms | 1,542 |
| Every 17 ms | 1,434 |
| **Every 15 ms, and at once while work remains (kept)** | 1,408 |
| 8852ef3 | 1,778 |

It adds 10 ms to the p99 gap and 20 ms to the p99 TTFT, and applies only while the worker batches tokens. A fixed number of iterations per
batch would have limited a TLS upload to 1.6 MB/s, by arithmetic. The sections above on overload describe the design that
[overload-control.md](../decisions/overload-control.md) replaced.
