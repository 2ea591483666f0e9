# Tuning the router

[docs/performance.md](../docs/performance.md) has the method and the results. The aim was twice HAProxy's streams per
core, at 1.5 times less CPU per token and within 1.4 times the `send()` floor. We reached about 1.7, 1.4 and 1.45,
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
had 10 to 24% of its requests refused at 56 to 73% of the core. The cause has not been isolated.

The same commit shows no regression at equal delivery. At 1,000 streams, in 12 alternating runs each, it took
15.0 (12.6-18.1) µs per token and `baseline` took 16.6 (14.5-18.1).

## Mistakes in the benchmark

- The floor first sent to 1,000 sockets in one burst and measured 7.9 µs. In the proxies' bursts of 50 it is 8.7 µs.
- A delay bound alone does not make delivery equal: nginx held 2,877 streams under 50 ms at 1.3 events per read, and
  the router 3,192 at 1.2, which would have read as 2.07 times HAProxy. Capacity now requires at most 1.05.
- With all agents in one process they flushed together, which added about 55 ms to the merged p99 delay.
- With an engine that answers instantly, the ledger's claim appeared as 50 ms of TTFT. Engines now take 100 ms.
