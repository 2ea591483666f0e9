# shards-5: a longer `ledger.shards` hid every checkpoint

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** The file listed a second shard, and the ledger's host restarted without its disk. Both shards started as a new service, and 40 of 40 UUIDv7 IDs completed again.

**Cause.** The control store's records and the agents' backups are keyed by the configured count, and were read only under the current one. But a shard keeps its log when that count grows.

**Fix.** Every checkpoint with the shard's index applies. The keys stay as they are, so servers of 0.4.0 still find theirs.

**The same with a late witness.** If the control store is lost too, only an agent knows the checkpoint, and it may link after both shards have started as new. It halts only shard 0.
So a router uses a shard that has no ID yet only once the other shards' logs have reached the agents' checkpoints, and the recovery of shard 0 fences such a shard.
Waiting for the agents before a first start was rejected: a new service has none, and any timeout leaves the same hole.

**Test.** The cases `shards-5` and `late agent` of `test_sequence_that_once_completed_an_id_twice` in `tests/ledger/test_operator_sequences.py`, which fail on 0.4.0.

**Cost.** Emptying the ledger's stores while changing their number now needs `recover-ledger`, as it does with the same number.
