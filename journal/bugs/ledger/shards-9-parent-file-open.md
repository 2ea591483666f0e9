# shards-9: a child kept its parent's SQLite file open

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** After a resharding, a restore of shard 0 by the runbook failed with "database is locked" until shard 1's server restarted.

**Cause.** A server closed the other shards' stores only at its exit, and an idle connection never notices a replaced file.

**Fix.** Those SQLite stores are opened for each use and closed after it. A listed shard that waits for `reshard-ledger` no longer polls its parent at all.
For the same reason, servers compare their logs at certain events, and not at an interval.

**Test.** `test_server_closes_the_stores_of_other_shards_after_each_use` in `tests/ledger/test_shard_ownership.py`.

**Cost.** A file is opened for each comparison. Doing the same for etcd caused [owners-2](owners-1-to-4.md).
