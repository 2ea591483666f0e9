# storage-5: commits went into deleted SQLite files

**Found by.** An independent model tester.

**Symptom.** A running ledger's directory was deleted. It stayed active, and 10 of 10 later IDs completed again after a
restart.

**Cause.** The files were opened once.

**Fix.** Before and after each call, the store checks that the database, `-wal` and `-shm` paths still name the open
files, and that the database has not shrunk. Otherwise the call fails and the store reopens, so the ledger sees the
rollback. If only the write-ahead log was deleted, it is checkpointed first.

**Test.** `tests/store/test_sqlite.py`, `test_no_write_is_acknowledged_into_deleted_files`. It fails at ce442ee.

**Costs and limits.** Six `stat` calls per operation.
