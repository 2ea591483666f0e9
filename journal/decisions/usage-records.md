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
