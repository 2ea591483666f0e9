# adopter-8: `recover-store` stopped the store that it had just recovered

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** A second run right after the first stopped all members and started another generation. Three seconds later it said that no recovery was needed.

**Cause.** A hung leader never steps down, so the command also counts the leader's voters that report a leader. A member that catches up from a snapshot votes for 6 s before its etcd answers any call, and counted as leaderless.
My first two reproductions, on an almost empty store, never showed it. After 6,500 writes, 9 of 398 checks in the next 9 s would have stopped the store.

**Fix.** A member reports whether its etcd has yet to answer for the first time, and such a voter may be following. Then 0 of 394 checks would have.

**Rejected.** Making the first run wait for that voter. It would not protect a store after an interrupted run, or after an unattended restart.

**Test.** `test_recovery_that_is_repeated_at_once_leaves_the_store_running` in `tests/store/test_member_recovery.py`, which fails on 0.4.0.

**Cost.** If a leader hangs while its only other voter starts, the command refuses until that leader is stopped.
