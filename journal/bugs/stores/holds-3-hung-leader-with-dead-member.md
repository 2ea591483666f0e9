# holds-3: `recover-store` said that a hung leader led a quorum while a member was down

**Found by.** An independent model tester.

**Symptom.** With one member dead and the leader's disk hung, the store was down, but the command answered that it "needs no recovery".

**Cause.** An unreachable member counts as a possible follower. The leader's supervisor knew that its etcd served no reads, but did not report that.

**Fix.** It reports it, and the command names the member to stop.

**Rejected.** Continuing without the operator. Fewer than a majority of the members are then reachable and responsive, so the hung disk may hold
the only reachable copy of a write, and the command would have to name it anyway (mounts-7).

**Test.** `tests/store/test_member_recovery.py`, `test_recovery_names_a_hung_leader_while_a_follower_is_unreachable`.

**Cost.** One more field in a supervisor's report. For the first 10 s of a hang, and for a leader of 0.2.0, the answer is unchanged.
