# procedures-10: a store restored from a live backup was ready but unwritable

**Found by.** An independent model tester.

**Symptom.** The backup read `wal/` before `snap/`. Every write to the restored store timed out.

**Cause.** That of storage-14.

**Fix.** Such members report a damaged log and wait, and `recover-store` starts from the database.

**Test.** `tests/store/test_disk_faults.py`, `test_store_recovers_from_a_log_that_ends_before_its_database[older copy]`.
It fails at ce442ee.
