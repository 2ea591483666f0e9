# procedures-6: one full disk kept the store down

**Found by.** An independent model tester.

**Symptom.** The most advanced member's supervisor crashed with ENOSPC at each start, and selected itself again.

**Cause.** An OSError while preparing a start ended the supervisor.

**Fix.** The write probe of storage-10 reports a full disk, and an OSError counts as a failed start (storage-8).

**Test.** `tests/store/test_member_recovery.py`, `test_recovery_from_a_source_that_cannot_start_is_an_error`, and, on
a real full disk, `test_store_restarts_with_the_writes_of_an_unwritable_disk[full]` in `tests/store/test_disk_faults.py`.
