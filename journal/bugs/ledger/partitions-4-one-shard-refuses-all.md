# One unavailable ledger shard refused the IDs of all shards

**Found.** An independent model tester found it. With one of four shards cut off, every request with an ID got 503.

**Cause.** Admission required all shards.

**Fix.** It asks only the ID's shard.

**Test.** `test_unavailable_ledger_shard_refuses_only_its_own_ids` in `tests/router/test_partitions.py`.

**A router that starts during the outage** still refused all IDs, because of the fix of procedures-7. A server now reports
whether it has seen an ID committed since it loaded its log. Some worker had then confirmed the layout, so a new one need
not. IDs in the stored log do not count: the store may be left from an earlier use of the same layout. The test is
`test_worker_that_starts_while_one_shard_is_down_uses_the_other` in `tests/ledger/test_service.py`.

**Limit.** If all routers and that shard's servers restart too, IDs are refused until the other shard is back. That case of
the test is expected to fail.

**After 0.4.0.** A server now [compares its log with the other shards'](../../decisions/shard-ownership.md), so a store that is left from an earlier layout halts, and stored IDs can count as use.
That case of the test passes. If a parent's store is down, its record in the control store takes its place.

**What remains.** Without either, a child cannot tell a sealed parent from one that has taken its IDs back. A shard that has never had an ID may stem from a lost shard 0 ([shards-5](shards-5-longer-list-hides-checkpoints.md)).
In both cases a new router waits for the other shard. `test_router_that_starts_while_a_parents_store_is_down_uses_the_child` in `tests/ledger/test_shard_ownership.py` has the first as an expected failure.
