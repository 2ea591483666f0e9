# One unavailable ledger shard refused the IDs of all shards

**Found.** An independent model tester found it. With one of four shards cut off, every request with an ID got 503.

**Cause.** Admission required all shards.

**Fix.** It asks only the ID's shard.

**Test.** `test_unavailable_ledger_shard_refuses_only_its_own_ids` in `tests/router/test_partitions.py`.

**Cost.** None.
