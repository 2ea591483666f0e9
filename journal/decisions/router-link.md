# The link between routers and replicas

## Problem

At peak, 6 million token events a second must reach 200,000 client sockets. A conventional proxy reads and writes
once per token. In the prototype measurements one `send()` cost 10.7 µs even from C, and io_uring saved 6%. So the
language matters little and the number of system calls matters most.

## Options

Prototype measurements, one core, every token delivered separately, median of three runs.

| Design | µs per token | Streams with p99 added delay under 50 ms |
| --- | --- | --- |
| A Python proxy in SkyServe's style | 153 | 150 |
| aiohttp, one upstream connection per stream | 51 | under 400 |
| sglang-router | 31.6 | 600 |
| HAProxy, HTTP/1.1 upstream | 22.3 | 1,000 |
| httptools, one upstream connection per stream | 22.9 | 1,000 |
| HAProxy, HTTP/2 upstream, 80 streams each | 13.8 | 1,500 |
| Multiplexed frames, direct writes | 15.5 | 1,800 |
| Multiplexed frames and a send queue | 13.7 | 2,400 |

Multiplexing removes the read per token. The send queue matters at saturation: without it, first tokens waited 2 to
3 s behind other streams' tokens. Replacing the send loop with `map()`, `os.write` or liburing changed nothing.

## Choice

One link per worker and replica, with one frame per flush. Two things differ from the prototype.

**Frames carry text, not events.** The prototype's agent sent each finished 200-byte event and, separately, its text.
That is 1.2 GB/s between regions at peak, and a resumed stream would change its `id`. Here a token is its JSON-escaped
text and a newline, about 6 bytes. Escaped JSON has no raw newline, so one `bytes.replace()` turns any number of
tokens into events, and the same buffer is the prefix for a resume. Events that are more than text take a slower
message of their own.

**The agent measures progress, and the router judges it.** A router with 5 streams on a link cannot tell a slow engine
from a long prefill. An agent cannot tell its own slowness from a wrong rated figure. So the agent reports its speed,
and the router ejects relative to the median. At full scale, a killed replica's streams resumed in 0.61 to 0.77 s at
p99, and a hung one's in 1.4 to 1.7 s.

## Subsets

| Version | Result |
| --- | --- |
| Random subsets, 8 links per replica and 16 above 95% load | Worked at 400 streams per replica. At 20, most frames held one token, and each replica process cost 0.9% of a core. |
| 4 links, rising to 12 | Cheaper at rest. Under overload, the growth opened thousands of TLS links within seconds on machines that were already short of CPU, and half of all streams had a gap over 250 ms. |
| 3 links, rising to 5, one of them from a home worker | Kept. |

The first two needed many links only because chance leaves a share of exp(-n) of the replicas with none. Giving each
replica one worker by hash removes that reason.

The first worker of each router once linked to 90 replicas at all times, to verify the floor without a controller. It
used about 7% more CPU than its siblings and saturated first. It now extrapolates from its sample, and adds those links
only when the estimate is within three times the floor.

## Shared plumbing

The first layout let roles share only configuration, protocol, store and providers. Framing, TLS, logging and the admin
endpoints would then have been written four times, so they are a `runtime` package below the roles. Routers also gained
a supervisor process, which keeps gRPC threads and aiohttp out of the workers.
