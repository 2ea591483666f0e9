# witnesses-3: a second `--discard-log` restored a UUIDv7 time that was far ahead

**Found by.** An independent model tester. It was a regression of c31d84c.

**Symptom.** After the runbook's remedy for storage-12, a repeated command made the shard answer current UUIDv7 IDs with 504 for eight hours.

**Cause.** The control store's record keeps its latest UUIDv7 time until the next commit. The first command ignored it because the store was
empty. The second found the first one's batch, and applied it.

**First fix.** `--discard-log` ignored the record while the store had had no UUIDv7. That left an emptied store to the clocks alone, and IDs
completed twice if those were all slow ([mounts-4](mounts-3-4-router-clocks-after-recovery.md)).

**Fix.** The remedy adds `--discard-checkpoint`, which deletes the record, so no later command finds it.

**Test.** `tests/ledger/test_recover_command.py`, `test_discarding_the_checkpoint_forgets_an_id_that_is_far_ahead`.

**Cost.** One more option. Until the next commit, the control store shows no rollback of that shard.
