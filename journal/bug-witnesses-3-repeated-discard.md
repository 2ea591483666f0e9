# witnesses-3: a second `--discard-log` restored a UUIDv7 time that was far ahead

**Found by.** An independent model tester. It was a regression of c31d84c.

**Symptom.** After the runbook's remedy for storage-12, a repeated command made the shard answer current UUIDv7 IDs with 504 for eight hours.

**Cause.** The control store's record keeps its latest UUIDv7 time until the next commit. The first command ignored it because the store was
empty. The second found the first one's batch, and applied it.

**Fix.** `--discard-log` ignores the record while the store has had no UUIDv7.

**Test.** `tests/ledger/test_restore.py`, `test_discarding_an_empty_store_forgets_an_id_that_is_far_ahead`.

**Cost.** With `--discard-log`, a backup from before the first UUIDv7 is protected by the clocks alone (mounts-4).
