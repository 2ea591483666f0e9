# procedures-7: an added shard accepted completed UUIDv7 IDs

**Found by.** An independent model tester.

**Symptom.** Only the old shard asked for `--discard-log`. After it ran there, 11 of 20 IDs completed twice on the new
shard.

**Cause.** An empty store shows no sign that it takes over IDs.

**Fix.** When `--discard-log` finds another layout, it first recovers each shard that would serve without a recovery. A
router uses no shard until every shard has confirmed the layout once.

**Test.** `tests/ledger/test_recover_command.py`, `test_discarding_the_old_shard_also_protects_an_added_one`. It fails
at ce442ee.

**Costs and limits.** A router that starts while a whole shard is down refuses the IDs of a shard that is not yet in use
(partitions-4).
