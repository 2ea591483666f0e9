# witnesses-4: `recover-store` took a hung leader for a quorum

**Found by.** An independent model tester.

**Symptom.** The leader's disk hung while a follower was down. After the follower's return, the store stayed down, and the command
refused to run because the hung member "leads a quorum".

**Cause.** A leader that is blocked in a write never steps down. The fix of witnesses-1 needs a later leader, and one follower cannot elect any.

**Fix.** The command believes a leader only while the members that report no leader leave room for a majority. Unreachable members
still count for the leader, so an operator who reaches only a healthy leader is still refused.

**Test.** `tests/store/test_member_recovery.py`, `test_recovery_is_refused_only_while_the_leader_may_have_a_quorum`.

**Cost.** None known.

**While a follower is unreachable**, the command still answered that the store "needs no recovery", in 3 of 3 tries with the leader's file system
frozen. The supervisor already knew that its etcd served no reads. It now reports that, and the command names the member to stop. The test is
`test_recovery_names_a_hung_leader_while_a_follower_is_unreachable`.

**Rejected.** Continuing by itself in that case. Fewer than a majority of the other members are then reachable and without a leader, so the hung disk may hold
the only reachable copy of a write, and the command would have to name it anyway (mounts-7).

**Limits.** The original script passed in seven runs, but in none did the hung etcd still claim to lead, so only the test shows the first fix.
