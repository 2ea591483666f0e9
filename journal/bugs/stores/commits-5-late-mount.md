# commits-5: a volume that was mounted late had its log deleted unread

**Found by.** An independent model tester.

**Symptom.** Two members started before their volumes were mounted. With an empty third they formed a new store, and deleted
both logs.

**Cause.** A member read its disk once per stop, and later deleted every log but its new one.

**Fix.** A waiting member reads its disk again, as a new incarnation, when a file of etcd appears or changes its size. Until
then it promises nothing. A file that vanishes changes nothing (commits-1).

**Test.** `tests/store/test_disk_faults.py`, `test_disks_that_vanish_while_their_members_wait_do_not_count_as_empty[True]`.

**Limit.** If all members run without their volumes, they form an empty store on the mount points. The ledger then halts
(known-6).
