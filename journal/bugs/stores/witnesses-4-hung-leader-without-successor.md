# witnesses-4: `recover-store` took a hung leader for a quorum

**Found by.** An independent model tester.

**Symptom.** The leader's disk hung while a follower was down. After the follower's return, the store stayed down, and the command
refused to run because the hung member "leads a quorum".

**Cause.** A leader that is blocked in a write never steps down. The fix of witnesses-1 needs a later leader, and one follower cannot elect any.

**Fix.** The command believes a leader only while the members that report no leader leave room for a majority. Unreachable members
still count for the leader, so an operator who reaches only a healthy leader is still refused.

**Test.** `tests/store/test_member_recovery.py`, `test_recovery_is_refused_only_while_the_leader_may_have_a_quorum`.

**Cost.** Counting the configured members instead of the voters caused [holds-2](holds-2-repeated-recovery-stops-store.md).

**Limits.** The original script passed in seven runs, but in none did the hung etcd still claim to lead, so only the test shows the fix. For an unreachable
follower, see [holds-3](holds-3-hung-leader-with-dead-member.md).
