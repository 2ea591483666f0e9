# shards-7: the store of an unused shard blocked shard 0 and its recovery

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** A listed shard's store was not running when the host rebooted. Every ID got 503, and `recover-ledger` blamed the intact store of shard 0.

**Cause.** A parent that may have been restored must look for a child that has taken over. The child's error counted as the parent's.

**Fix.** `reshard-ledger` gives each child a record in the control store before the seal. So if the parent has a record and an unreachable child has none, that child was never added.
Otherwise the server waits and the command refuses, and both name the child. A shard now writes its record at its first batch, so that it has one before any ID.

**What remains.** If the control store is restored from a snapshot too, to before the resharding, while the child's store is unreachable and no process survives, the parent sees exactly what it sees in this bug, and serves.
It halts the child within 2 s of reaching that store ([owners-4](owners-1-to-4.md)).

**Test.** `test_store_of_a_shard_that_was_never_added_blocks_neither_a_reboot_nor_a_recovery` and the two tests after it, in `tests/ledger/test_shard_ownership.py`.

**Cost.** `reshard-ledger` needs the control store.
