# checkpoints-1: `recover-store` did not leave out a running member whose disk hung

**Found by.** An independent model tester.

**Symptom.** After another member had restarted, the store stayed down. The command listed the member as running, and failed.

**Cause.** A killed etcd does not exit while its threads wait for the disk. The supervisor replaced its report only after the exit.

**Fix.** It replaces the report when it sends the kill, after which etcd runs no more code. The member then counts as waiting
for its disk, as in mounts-7.

**Test.** `tests/store/test_member_recovery.py`, `test_recovery_passes_over_a_member_whose_killed_etcd_does_not_exit`.
