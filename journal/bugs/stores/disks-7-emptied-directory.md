# disks-7: emptying a foreign member's directory had no effect

**Found by.** An independent model tester.

**Symptom.** The member kept advising to empty its `data_directory` until it was restarted.

**Cause.** It read its disk once per stop.

**Fix.** `/readyz` and the runbook now say to restart the member too. The original script, which does not, still fails. That is
intended: a running member cannot tell an emptied directory from an unmounted one.

**Failed attempt.** A waiting member read its disk again once its log's directory was gone. That lost data
([commits-1](commits-1-unmounted-volume.md)), and was undone.

**Test.** `tests/store/test_member_faults.py`, `test_member_with_a_foreign_disk_joins_after_the_advised_steps`.
