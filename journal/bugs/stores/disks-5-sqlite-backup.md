# disks-5: the runbook's SQLite backup never ended under load

**Found by.** An independent model tester.

**Symptom.** `sqlite3 .backup` of a 215 MiB ledger was still running after 90 s.

**Cause.** The shell copies in steps, and starts again after each write of another process.

**Fix.** The runbook uses `VACUUM INTO`, which copies one snapshot. It took 0.5 to 4 s under the same load.

**Test.** `tests/store/test_sqlite.py`, `test_backup_by_the_runbooks_steps_under_load_restores`. The product is unchanged.
