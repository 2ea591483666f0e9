# disks-1: a backup that was restored on another member stopped the store

**Found by.** An independent model tester.

**Symptom.** `recover-store` exited with 0. The leader then removed itself, and all members waited for an operator.

**Cause.** The seed's log changes its peer URL, but etcd refuses that while a former member still has the URL. The
supervisor then took its own member for the one that the backup came from, which was stopped.

**Fix.** A supervisor recognizes its own member by ID, and corrects its URL before it invites another.

**Test.** `tests/store/test_disk_faults.py`, `test_backup_by_the_runbooks_steps_under_load_restores[1]`.
