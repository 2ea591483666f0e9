# checkpoints-1: `recover-store` did not leave out a running member whose disk hung

**Found by.** An independent model tester.

**Symptom.** After another member had restarted, the store stayed down. The command listed the member as running, and failed.

**Cause.** A killed etcd does not exit while its threads wait for the disk. The supervisor replaced its report only after the exit.

**Fix.** It replaces the report when it sends the kill, after which etcd runs no more code. The member then counts as waiting
for its disk, as in mounts-7.

**Test.** `tests/store/test_member_recovery.py`, `test_recovery_passes_over_a_member_whose_killed_etcd_does_not_exit`.

**A second cause (witnesses-1)**, found by another independent model tester. A former leader whose disk hung reported itself as the
leader again once its successor had stepped down, so the command refused to run. The supervisor now remembers the latest term that
had a leader. `test_leader_that_hangs_without_stepping_down_is_not_ready` in `tests/store/test_member_faults.py` checks that.
