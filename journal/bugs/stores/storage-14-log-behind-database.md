# storage-14: a store recovered from a damaged log was ready but unwritable

**Found by.** An independent model tester.

**Symptom.** After `recover-store` from a log with 512 damaged bytes, all members were ready and every write timed out.

**Cause.** The log's valid part ended before the database's applied index, and etcd skips entries up to that index.

**Fix.** Such a disk is reported as damaged. If an operator recovers from it, the log is padded past the applied index,
and far enough that learners copy the database instead of replaying the padding. This also covers a backup that copied
the log before the database.

**Test.** `tests/store/test_disk_faults.py`, `test_store_recovers_from_a_log_that_ends_before_its_database`. It fails at
ce442ee.

**Failed attempt.** With padding alone, the original script still failed. The database lacked the last batch, so the
running ledger rightly halted. The intact entries beyond the damage are now kept too: each record's CRC continues the
previous record's, so reading can resume after any readable frame.
