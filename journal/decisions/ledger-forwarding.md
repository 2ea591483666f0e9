# How does a router reach the ledger when one link fails?

## Problem

With only the link between two of three geographies cut, every request with an ID failed in one of them: 1,177 and 1,130 in two runs of an independent model tester (regions-3).
Both standbys reached those routers and the store. But a standby served only after a takeover, and most routers had no reason to ask for one.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Elect the server that reaches the most routers | It fails when no server reaches all of them. |
| Let each standby append | Safe, but a far standby needs a read and a write without any append in between, while the near writer appends every 50 ms. It starves. |
| Take turns under a lock key | Every turn stalls the healthy majority for three far round trips. |
| Relay over a link between servers | The lowest latency, and shared claims. But it needs a path that the same fault may cut, and a second mechanism for that case. |
| Forward through the store | Chosen. It needs only what a standby needs anyway, and costs the majority one small read every 100 ms. |

A standby overwrites one key with all its open commits, and reads the verdicts from the log. So there are no acknowledgements and no queue.
Whether a writer serves it is shown the same way, by a probe record. Without that, it takes over after 2 s plus four store calls, which also covers a writer of 0.3.0.

Two servers that each have a majority of their own routers used to depose each other. Now the one that is deposed, or loses two compares, forwards.

## Results

The tester's script, with 18 hosts, round trips of 90 to 200 ms, 45 requests/s and a cut of 100 s. The machine was shared, with a load average of 55 to 127 on 32 cores.

| Run | Bad first attempts | Never completed |
| --- | --- | --- |
| 0.3.0, by the tester | 1,195 of 7,561 | 916 |
| Forwarding, stores on the shared disk | 246 of 7,608 | 0 |
| Forwarding, stores on tmpfs | 0 of 7,602 | 0 |

In the first run of forwarding, nothing failed until 16 s after the cut. Then the ledger's store answered no server for 10 s, and requests failed in all three geographies.
The supervisors changed nothing, and other work was loading the disk, so I inferred a disk stall. That was not proven.

That run showed one mistake: a standby took over right after the stall, probably because its probe had timed out during it. A stalled standby now restarts that timeout.

## Costs

A forwarded commit takes about four store calls. Its latency was not measured separately.

## Claims across the cut

At first, soft claims were per server. Duplicates on two sides of a cut both streamed, and the later one ended with an error: 130 streams in one run of 99,000 requests with 3% duplicates.
Only the last option was built.

| Option | Verdict |
| --- | --- |
| The writer publishes its claims, and a standby judges locally | No delay. But it sends the majority's whole traffic through the store again, and misses a duplicate within the lag. |
| A standby sends all its open claims in each message | No acknowledgements. At a quarter of 200,000 streams, that is over 1 MB ten times a second. |
| Forward claims, but keep the 0.4 s wait for the verdict | The duplicate stops early, but has begun to stream. |
| A standby sends the unacknowledged changes, the writer replies under a second key, and output waits for that | Chosen. It costs nothing without a cut. |

The price is the first token's time behind a standby, which now includes four store calls. The wait ends at what the TTFT target leaves after the engine's own time.
A random test with lost and delayed messages found two leaks in my first version: a claim repeated after its release, and an old message that reached a new writer.

A claim also ended when a worker's previous link closed, although its new link had repeated it. Now only the last holder's release ends it.

**What remains.** A claim must end when its holder falls silent, or a dead router would block its IDs for ever. A silent holder cannot be told from a dead one, and its client may still reconnect.
So a duplicate that arrives in that gap can stream beside the original. The log still lets only one complete.
