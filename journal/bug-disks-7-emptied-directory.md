# disks-7: emptying a foreign member's directory had no effect

**Found by.** An independent model tester.

**Symptom.** The member kept advising to empty its `data_directory` until it was restarted.

**Cause.** It read its disk once per stop.

**Fix.** A waiting member reads its disk again, as a new incarnation, once its log's directory is gone.

**Test.** `tests/store/test_member_faults.py`, `test_member_with_a_foreign_disk_joins_once_that_is_emptied`.
