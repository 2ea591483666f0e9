# storage-10: one read-only disk kept the store down

**Found by.** An independent model tester.

**Symptom.** The members promised 14 generations a second, and nothing started or named the disk.

**Cause.** A seed needs every member's promise, and the read-only member could not record one.

**Fix.** A member probes its disk and reports the error. It then promises in memory, serves its log entries to the seed,
and is neither selected nor invited until the probe succeeds.

**Test.** `tests/store/test_member_faults.py`, `test_log_of_a_read_only_disk_is_copied_and_its_member_is_named`, and a
real mount in `tests/store/test_disk_faults.py`. Both fail at ce442ee.
