# commits-1: a briefly unmounted volume counted as empty

**Found by.** An independent model tester.

**Symptom.** Two waiting members lost their volumes for 3 s, and reported no log from then on. With an empty third member
they formed a new store, and deleted both logs.

**Cause.** The first fix of disks-7 read the disk again when the log vanished, but not when it returned. No release had it.

**Fix.** That fix is undone. A missing directory does not show that the operator meant to empty it.

**Test.** `tests/store/test_disk_faults.py`, `test_disks_that_vanish_while_their_members_wait_do_not_count_as_empty`.
