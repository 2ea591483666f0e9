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

## Results

`python -m benchmarks.stalls D --replicas 200 --requests-per-s 195 --conversations-file FILE`, on 32 shared AMD EPYC cores with nothing else on them. The three versions ran at the same time,
three times, and changed cores each time. A stall lasts 150 ms and comes every 1.3 s, so a stream meets about six. **The aim was 2 ms and half the packets. The packets are nearly halved, and the CPU time is not.**

| | Before | The playout alone | All changes below |
| --- | --- | --- | --- |
| Worker's CPU time per request, ms | 4.01, 3.71, 3.71 | 3.89, 3.57, 3.51 | 3.69, 3.35, 3.46 |
| Packets per request | 38.5, 37.9, 38.5 | 20.4, 20.5, 20.5 | 19.5, 19.5, 19.6 |
| Streams with a long gap, when the worker stalls | 26, 18, 54% | 37, 18, 10% | 29, 12, 24% |
| When all agents stall | 30, 31, 32% | 3, 5, 4% | 4, 4, 6% |

The last column also has data residency and rate limits, which arrived meanwhile and were not in use. An agent's stall now mostly begins while the worker still has output to send, which hides it.
A worker's stall has no such cover. This worker is two thirds busy, so it takes long to catch up, and it should have 1,000 streams instead of 1,400.

| Change | Gain by itself |
| --- | --- |
| The playout | 47% of the packets, and 3 to 5% of the worker |
| Checkpoint backups go with a `Start` | 0.6 of 2.4 writes per request, and 0.9 packets |
| Timers shared among links; the balancer's pass over all links every fourth tick; no copy of a whole frame | 1 to 6% together with the backups. The balancer fell from 2.5% of a profile to 0.5%. |
| An agent with 44 links ranks its clients every 0.9 s instead of 0.2 s | Not measured: this benchmark's agents have one link each. |

**The agent gained nothing.** With 44 links (`python -m benchmarks.scale.agent_links --links 44 --traffic agents --side-by-side`, on a crowded machine) its frames fell from 800 to 430 a second,
but its CPU time rose by 4 to 10%. After a rewrite of the loop that assigns outputs, it was 1 to 5% above the old one.

## The roofline of a request

At 195 requests/s, the worker took 0.69 of a core, or 3.5 ms per request. `perf` and a sampling timer gave:

| Part | Per request | Share | ms | Floor, ms |
| --- | --- | --- | --- | --- |
| `send()` to clients, in the kernel | 65 to 93 calls of 11 to 15 µs | 28% | 1.0 | 1.0 |
| Reads and writes of links, in the kernel | 6 to 8 and 1.6 calls | 5% | 0.17 | 0.17 |
| Timer interrupts, page faults and other system calls | | 8% | 0.28 | 0.2 |
| TLS, the cursor's cipher and checksums | 10 records, 3 encryptions | 4% | 0.14 | 0.14 |
| JSON and msgpack | | 2% | 0.07 | 0.07 |
| The interpreter, libc and the event loop | 880 Python calls | 53% | 1.85 | 0 |
| **All** | | | **3.5** | **1.6** |

The floor is what a router without any interpreter would pay here. So 2 ms leave 0.4 ms for Python, a fifth of what it takes. By cause, sends to clients are 32%,
frames 21%, reading and admitting requests 17%, ticks 8%, ends and the ledger 8%, and the second request that presents a [receipt](receipts.md) about 10%.
Bodies hardly matter at the scenario's 128th of their size: parsing takes 3%.

## Wrong guesses

- **That a frame's 70 µs would go with the frame.** Half of the frames went, and a twentieth of the time. Most of that cost belongs to the outputs and the `Status` in it, and the playout adds work per flush.
- **That fewer, larger batches would keep the code in the caches.** With 100 links, polls every 22, 33 and 67 ms instead of 15 saved 4, 10 and 21%, alternating within one run.
  With 200 links, 33 ms saved 3 to 4%, and added 12 ms to the median gap and the first token. Not kept.
- **That a busy worker no longer batches,** because it never finds its loop empty. A pacer that makes new events wait for the next poll gained nothing: 3.54 against 3.54 ms. Not kept.
- **That the page tables were the cost.** `malloc` with huge pages for all objects: 3.51 against 3.54 ms, in one run.
- The first runs had stalls of up to 1.7 s. They were the benchmark's own `ss -p`, which ran at real-time priority.

Only fewer sends would gain much. At 100 ms instead of 67 they save an eighth of the worker by this profile, and the tolerated stall falls to 120 ms.
