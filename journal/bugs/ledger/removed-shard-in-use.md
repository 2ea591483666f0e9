# A removed shard that was left running served before the recovery

**Found by.** An independent model tester, as a lead.

**Symptom.** The configuration went from two shards to one and back, and the second shard's server was never stopped. Routers
used it before `recover-ledger` had run, and 9 of 20 UUIDv7 IDs completed twice.

**Cause.** `Status.is_in_use` tells a new worker that it need not hear from the other shards (partitions-4). It never expired.

**Fix.** It expires after 60 s without a worker of the server's layout. Routers stop before a change of shards, and the
recovery refuses UUIDv7 IDs for 60 s.

**Test.** `tests/ledger/test_restore.py`, `test_removed_shard_that_was_left_running_waits_for_the_recovery_of_the_other`.

**Costs and limits.** If all routers are down for over 60 s and return while another shard is down, IDs are refused until that
shard is back. Two changes of shards within 60 s are not covered for a client whose clock is ahead.
