# recovery-4: deleting SQLite's -shm file stopped the ledger

**Found by.** An independent model tester.

**Symptom.** After a failover and the deletion, no request with an ID completed in 90 s.

**Cause.** The fix of storage-5 reopened each connection separately, while idle connections and other processes still
used the deleted file.

**Fix.** A store closes both of its connections. While `-wal` or `-shm` is missing, no connection opens until an
exclusive lock shows that all others have closed.

**Test.** `tests/store/test_sqlite.py`, `test_database_reopens_only_after_every_user_of_the_deleted_files_has_left`. It
fails without the fix.

**Costs and limits.** A paused process delays that reopening.

**Failed attempt.** The first version deleted any `-shm` file before it created a database. An election test then failed
once with a missing `-shm`, probably that of a concurrent creator. A stress test did not reproduce it. Only a file that
was seen before the database was found missing is now deleted.
