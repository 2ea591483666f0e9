# shards-10: the advised recovery made an importing shard a second owner

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** An added shard lost its disk during its import, and was recovered as `reshard-ledger` advised. It then served beside its unsealed parent. At a router that started while the parent was down, 21 to 23 of 40 UUIDv7 IDs completed again.

**Cause.** The recovery gave the empty store the configured count without asking the parent. The copied IDs had also marked the shard as in use, so the router did not wait for the parent.

**Fix.** A shard whose IDs another log owns is recovered into a new import. A shard is in use only after its server has found no other owner. See [the ownership of IDs](../../decisions/shard-ownership.md).

**Test.** `test_sequence_that_once_completed_an_id_twice[shards-10-*]` in `tests/ledger/test_operator_sequences.py`, and `tests/upgrade/test_stored_shards.py`. Both fail on 0.4.0.

**Cost.** A recovery of a child needs its parent's store, or that parent's record in the control store.
