# shards-1: a listed shard served without a fence after shard 0's store was lost

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** A second shard was listed but not yet added. Shard 0 lost its disks and was recovered. 21 to 23 of 40 UUIDv7 IDs completed again.

**Cause.** The halt and the recovery gave the empty store the configured count, which moved half of the IDs to shard 1. That shard had meanwhile taken the empty shard 0 for a new service.

**Fix.** See [the ownership of IDs](../../decisions/shard-ownership.md). A head without a batch shows no ownership. A lost shard gets back the count that the control store has recorded, or else the IDs that no other log has.
A server that has seen another shard own its IDs waits for a command, and no shard starts as new before shard 0 has.

**Rejected.** Fencing every listed shard, as the tester suggested. It is safe, but moves IDs to servers that may not run yet, and makes servers with the old list exit.

**Test.** `test_sequence_that_once_completed_an_id_twice[shards-1-*]` in `tests/ledger/test_operator_sequences.py`, which fails on 0.4.0.

**Cost.** A new service with several shards needs all of its stores at its first start.
