# A writer that was short of CPU appended once a second

**Found.** A full-scale run of `agents.yaml` at 70d98d44 had 86,000 late ends because of the ledger, at about 25,000 IDs/s. The writer logged "the store is not answering" again and again.

## Data

The rates come from the positions in the servers' logs. The shares come from the process samples, in windows of 20 s.

| Time, s | Writer | Its host's steal time | Running, cores | Waiting for a CPU, cores | Appends/s |
| --- | --- | --- | --- | --- | --- |
| -102 to 206 | 1 | 7 to 13% (from 0 s) | 0.46 to 0.65 | 0.25 to 0.32 | 12.6 |
| 206 to 341 | 1 | 33 to 37% | 0.62 to 0.66 | 0.35 to 0.39 | 5.9 |
| 341 to 387 | 1 | 40 to 45% | 0.59 to 0.63 | 0.37 to 0.41 | 1.7, and 1.1 from 356 s |
| 394 to 468 | 2 | 25 to 42% | 0.65 to 0.67 | 0.19 to 0.22 | 8.1 |

## Cause

1. **The writer's event loop was saturated.** From 200 s on, running and waiting add up to 1.0 in every window. The server needed about 0.65 of a core, and its host gave it less and less. A host that is "half busy" hides this, because steal time is not busy time.
2. **An append took seven iterations of that loop.** Each iteration reads every link that has data, and may answer the claims. A saturated loop catches up only by making its iterations longer, until frames share their reads and replies. One append a second means iterations of about 130 ms. That length is inferred: the run did not record it.
3. **The workers stayed.** The stall threshold grows with the usual latency, up to 1.7 s, and that latency includes the loop's own delay. Each stall of the first writer ended within 0.2 s, and a worker leaves only after 0.4 s. The third host had at most 11% steal time meanwhile.

So the slow host was the trigger, and the iterations multiplied its effect. The log blames the store, because the server cannot tell its own delay from the store's.
The store's member on that host also waited for a CPU, and the data does not show its share of an append's time.

**Ruled out.** No server logged a failed call to the store, so no timeout caused a retry. Disk wait was under 1%. Nothing shows a feedback loop through the batch size: the rate fell in step with the steal time, and the second writer made 8 appends a second although it inherited the backlog.

**Not explained.** The control store's "transport is closing" warnings. Cancelled probes and progress checks are a candidate. An append does not wait for that store.

## Fix

The store client awaits a call in the caller's task, which saves two iterations. An overdue append no longer starts with a sleep of 0 s, which saves one. The transaction and the log's format are unchanged.

`benchmarks/ledger_busy_loop.py` holds each iteration at 120 ms, with a real server and one etcd member. The machine was overloaded by another run, so the count is the reliable figure.

| Version | Iterations per append | Appends/s |
| --- | --- | --- |
| Before | 7 | 0.83, 0.85, 0.95 |
| Only without the sleep | 6 | 1.36 |
| Only the direct await | 5 | 1.62 |
| Both | 4 | 1.55, 1.73, 1.98 |

The first and last versions alternated. The other two ran once, afterwards.

This does not lower the server's CPU time. With more appends, a saturated loop's iterations may grow, so the gain at full scale may be smaller. It has not been measured there.

**Failed.** A benchmark with 160 workers and a server limited by SIGSTOP gave no figures on the overloaded machine.

## Handover

A slow writer now gives its role to a standby. [The reference](../../../docs/reference/ledger.md#handovers) has the rules. Only the last option of each table was built.

| Who decides | Verdict |
| --- | --- |
| Workers compare the delays in `Status` | Workers of 0.3.0 would keep voting for the writer, and a split vote ends in forwarding. |
| The slow writer reports `STALLED` | Every release leaves it, but for the first standby, which may be as slow. With three slow servers, none would serve. |
| A standby that sees few appends takes over | It cannot tell a slow writer from a slow store. And it must win a compare against a writer that appends without a gap. |
| The writer collects offers through the store, names a successor, and suspends its appends | Chosen. Workers of every release already follow the latest head, so no message on their links changes. |

| The signal | Verdict |
| --- | --- |
| Steal time, or the wait in the run queue | Each shows one cause. A quota above a standby's load shows in neither until that server is the writer. |
| The latency of appends | It includes the store, which a handover does not change. |
| The event loop's delay, and each server's memory of its own delay as the writer | Chosen. A standby always looks faster, so it may be tried once. The memory prevents a second try for minutes. |

Safety is unchanged, because these messages only decide when a server tries an append. `tests/ledger/test_handover.py` runs real servers and clients in virtual time, under random pauses and late writes.
It also lets every standby act as the successor at once. No ID is granted twice, and the same run fails without the compare.

`benchmarks/ledger_slow_writer.py` stops a server for two thirds of every 60 ms. It ran three servers, one etcd member on tmpfs and 128 workers at 25,000 IDs/s, on five reserved cores without steal time.
The versions alternated. Runs lasted 30 s, or 60 s with all servers throttled. Every verdict was the expected one.

| Throttled | Version | Handovers, s after the start | Median commit in the second half, ms | Its p99, ms | Longest commit of the run, ms |
| --- | --- | --- | --- | --- | --- |
| The writer | Before | None | 263, 301, 278 | 474, 638, 505 | 611, 740, 731 |
| The writer | After | One: 6.4, 5.2, 5.8 | 90, 91, 90 | 146, 146, 147 | 572, 473, 879 |
| The writer, with one standby and half of the workers of 0.3.0 | After | One: 5.5 | 75 | 140 | 561 |
| All three | Before | None | 272 | 715 | 901 |
| All three | After | 5.9 and 12.7, then none | 252 | 531 | 1,258 |
| None, with 256 workers for 20 s | After | None | 126 | 185 | 217 |

So a handover that gains nothing has a price: with all three throttled, 0.18% of the commits took over 1 s, where none had. This load does not reproduce the collapse to one append a second.
On shared cores, the handover came after 5.8 s at a load average of 24, with a longest commit of 1.1 s. At a load of 108 the generators were starved too, commits took up to 34 s, and no server handed over.

**Two mistakes in the first version.** A server that had just started had no samples, and offered a delay of 0. And the writer's loop delay was counted twice when it compared store latencies, so a distant standby was named.

**Limits.** A slow writer of 0.3.0 is not left. The successor has no soft claims until the workers repeat them, as after any failover, so [a duplicate can begin](late-claim-verdicts.md) in that moment.

## What remains

| Proposal | Expected gain | Risk |
| --- | --- | --- |
| While the loop is late, answer claims only together with an append's verdicts. | At iterations over 70 ms, each one now writes to every worker. This would leave one write per append. | Claims wait for the append. |
| Send the transaction from a thread. | One of the remaining four iterations. | A second gRPC channel, and contention for the GIL. |
| Add a shard at this rate. | Half of each writer's cost per ID. | None, but the cost per link stays. |
