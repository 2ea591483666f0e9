# One frame for several flushes

## Problem

With conversations, a worker has a link to every replica of its geography. At [full scale](../measurements/agents-full-scale.md) that was up to 220 links of six streams each.
Each link had a frame at every flush, 15 a second, and TCP acknowledged each frame with a packet of its own. Between those machines a packet cost about 45 µs at both ends.

| Packets on links, per request | Before | After |
| --- | --- | --- |
| Frames from agents | 17.3 | 8.1 |
| Starts, checkpoint backups and heartbeats from the worker | 2.6 | 2.1 |
| Acknowledgments without data | 17.6 | 9.4 |
| **All** | **37.5** | **19.6** |

`python -m benchmarks.stalls D --replicas 100 --requests-per-s 100 --conversations-file FILE` measured these. It has one request per second on each link, as at full scale.

## Options

| Option | Verdict |
| --- | --- |
| A longer flush interval | A gap is the interval plus the stall, so this gives up the tolerated stall of 150 ms. |
| Delay the acknowledgments | Linux delays one for at most 40 ms on a short path, and the next frame comes after 67 ms. |
| Smaller cells | Two cells in one geography nearly doubled its prefill. |
| One link per router, or passing a request to the sibling that has the link | It only divides the links by the workers of a router, which were two. A TLS client cannot be passed. |
| **The agent sends three flushes' outputs in one frame, and the worker plays them out** | Chosen. |

## Decision

The agent still takes each stream's output at every flush, and numbers it with the flush at which the worker is to send it. It sends a frame only when some output is due now.
A steady stream is two flushes ahead, so its link has five frames a second. An idle link has as many heartbeats.

- **A stall costs what it did.** The worker's last send before a late frame is one interval before that frame was due.
- **A new stream gains its lead without a longer gap.** Its first tokens each get a flush of their own, so for a quarter of a second it plays at half speed. The same happens after a stall.
  With the first token's own frame, a request thus adds about three frames.
- **The price is latency.** Tokens after the first few reach the client 133 ms later. An answer's end does not wait for the playout, but may wait 200 ms for a frame instead of 67.
- A link with over 24 streams holds nothing, since its new streams would need nearly every frame anyway.
- The worker offers the playout in `SetFlushInterval`. Agents of 0.3.0 ignore the offer, and its workers make none.

A worker also wrote the ledger's checkpoint to every link once a second. It now goes with the link's next `Start`, or a second later by itself.
