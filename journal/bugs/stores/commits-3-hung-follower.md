# commits-3: a follower whose disk hung stayed ready

**Found by.** An independent model tester.

**Symptom.** All members were ready, so the operator restarted the other follower, and the store stopped.

**Cause.** Readiness came from etcd's Status, which needs no disk.

**Fix.** Each second the supervisor makes a linearizable read through its own etcd. After three failures in a row the member
is not ready. A waiting member's advice now points to the running ones' `/readyz` first.

**Test.** `tests/store/test_member_faults.py`, `test_follower_that_serves_no_read_is_not_ready`.

**Costs and limits.** One small read per second. On an idle store, the hang shows only after the next write.
