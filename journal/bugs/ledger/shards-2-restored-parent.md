# shards-2: a restored parent took its child's IDs back

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** Shard 0 was recovered once after a resharding, and later restored from a backup from before it. It resumed as the only shard, beside shard 1, and 30 of 30 IDs completed again.

**Cause.** The check for a lost seal took a parent with a later epoch for one whose child had been removed. But the halt raises a restored head to the latest epoch.

**Fix.** Two logs whose heads overlap are in conflict, whatever their epochs. Each server halts on that, and a recovery of either seals the parent and fences both.
A removal is now stored, as `ledger/layout-epoch`, and is restored together with the count that it belongs to. See [the ownership of IDs](../../decisions/shard-ownership.md).

**Rejected.** Letting the child import the parent's log again, which would lose no ID at all. A copied record of a revoked attempt would then replace the child's later completion, and free the ID.

**Test.** `test_sequence_that_once_completed_an_id_twice[shards-2-etcd]` in `tests/ledger/test_operator_sequences.py`. `tests/upgrade/test_stored_shards.py` opens the two owners that 0.4.0 leaves. Both fail on 0.4.0.

**Cost.** The intact child refuses UUIDv7 IDs for 60 s too, since nothing shows that the parent granted none of its IDs.
