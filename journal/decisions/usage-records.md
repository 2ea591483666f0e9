# Usage records: a ring in shared memory, and cumulative counts

## Problem

A trial as a new user ended in "not for production": nothing recorded who used how many tokens. Records for billing have three needs that conflict.
No stream may wait for a disk. A killed router may lose little, and must say how much. A response that passes through several replicas and routers must count once.

## Where a record waits for the disk

Only the last option was built. The others were rejected by reasoning, and have no measurements.

| Option | A stalled disk | SIGKILL of the router |
|---|---|---|
| The worker appends to the file | Stalls every stream of the worker | Loses open requests, uncounted |
| Records travel in the worker's report, as log lines do | Safe | Loses one report interval of answers that clients have, uncounted |
| A pipe to a writer process | Safe | Loses the pipe's contents, uncounted. Costs a system call per record |
| A mapped file beside the output | A write fault can wait for the journal. A full copy-on-write file system raises SIGBUS | Loses only open requests |
| **A mapped ring in `/dev/shm`** | Safe | Loses only open requests, and counts them |

The ring's header counts started and ended requests, so the difference in a dead worker's ring is its exact loss. A worker holds an `flock` on its ring, which tells any later
supervisor whether it is dead. A failed machine still loses up to 0.5 s, uncounted. Avoiding that needs a synchronous write to another machine before each completion marker.

## Which counts

`Finish` already had token counts, and the first idea was to record those. They are the last engine's: after a resume its prompt includes the earlier output, which would be billed twice.
So `Finish` now also carries the `usage` that the client is told.

An unfinished answer has no usage. Asking the agent for it at the cancellation would fail exactly when the replica is dead. The router sums the transcript's counts instead,
and skips the part that a reconnecting client supplied. Answers that cannot be resumed had no counts in their transcript, so a client could have cancelled one before its end
and paid for no output. They now have entries with only a count.

## Counting once

Records with increments would add up without a rule, but the increment of a killed router would be missing from an answer that the client received whole.
So each record counts from the response's start, and a bill takes one record per response ID. That also makes it harmless to write a line twice, so the collector needs no transaction
between the file and the ring. The cost: a client that presents one cursor for several continuations is billed for the last only. Each still has its record.
[A later fix](../bugs/billing/billing-9-forged-transcript-lowers-bill.md) closed that, and [another](../bugs/billing/carried-4-dropped-records.md) keeps totals per key when the ring is full.

## Cost

`python -m benchmarks.router --suites usage` counts the CPU time of the worker and its supervisor. Answers have 240 tokens.

| Method | Without, µs per request | With | Difference |
|---|---|---|---|
| First run: reserved cores, 3,125 streams, ring on a disk by mistake, always in the same order, other cases in between | 817, 966, 797 | 965, 1,160, 943 | +18%, +20%, +18% |
| Both at once on the same crowded cores, 1,400 streams, ring in memory | 1,315, 1,325, 1,361, 1,433 | 1,332, 1,344, 1,404, 1,436 | +1.3%, +1.4%, +3.2%, +0.2% |
| The same, ring on a disk | 1,448, 1,528 | 1,448, 1,575 | 0%, +3.1% |
| **Alternating on reserved cores, 3,125 streams, ring in memory, no steal time** | 1,127, 1,054, 1,109 | 1,198, 1,157, 1,142 | +6.3%, +9.8%, +3.0% |

The target was 5%. The alternating runs miss it, with a mean of 6.3%, although runs without records differ by 7% among themselves. Runs at the same time cancel that noise,
but a cost that falls on the whole core, such as a disk's interrupts, would hit both. The gap between the two methods is not explained. The first touch of each page of the ring is one suspect. [A later measurement](rate-limits.md#a-second-round), with the ring mapped in advance, meets the target.

Timers inside the processes gave 8 to 10 µs per record in the worker (median), and about 1 ms per collection, which is 5 µs per request at 390 requests/s.
With answers of one token, which saturated the worker, the first run served each answer for 438, 426 and 419 µs without records, and 470, 515 and 463 µs with them.

## Under faults

`test_usage_under_faults.py` kills a replica, the leader and both routers in turn, under 12 SDK clients. In its first run the clients had 188 whole answers with 3,554 completion tokens.
The records had the same 188, with equal counts each, and reported 18 requests as open at the kills.
