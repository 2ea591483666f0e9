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

Soft claims are per server, so duplicates on two sides of a cut are both generated. A forwarded commit takes about four store calls. Its latency was not measured separately.
