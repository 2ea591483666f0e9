# shards-6: `--discard-log` fenced a listed shard too early

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** Shard 0's store was full while a second shard was listed. The command fenced shard 1, and then waited for space. Shard 0 meanwhile granted IDs that then moved to shard 1, where 98 of 245 completed again.

**Cause.** A discard always changed the log to the configured count, and dated the new owner's fence before the old owner had stopped.

**Fix.** A discard keeps the log's count if the list is a multiple of it, so no ID moves. For any other list, every shard is halted before the first is recovered, and each attempt plans anew. See [the ownership of IDs](../../decisions/shard-ownership.md).
That also ends the tester's lead that a discard of shard 0, with four shards listed, gave shard 3 a log of its own.

**Test.** `test_sequence_that_once_completed_an_id_twice[shards-6-*]` in `tests/ledger/test_operator_sequences.py`, which fails on 0.4.0.

**Cost.** Discarding each shard no longer grows the ledger to a multiple. The command says to run `reshard-ledger`, which the manual already required for that.
