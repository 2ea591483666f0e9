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
with the faults. One hole remains: a frozen or dead engine cannot log what was sent to it. There a resume or a
`replica_failed` error counts, but only while some replica really had a fault. A notice alone excuses nothing.
