# storage-9: a stuck learner kept the store down

**Found by.** An independent model tester.

**Symptom.** The first invited member's peer port was unreachable. The healthy member was never invited, and
`recover-store` refused to run.

**Cause.** The leader waited for its one learner without a limit.

**Fix.** A learner reports the entries and snapshot bytes that it has received. After 15 s without a change, doubling
with each repetition, the leader removes it and invites the member that has waited longest. A seed that no member can
copy from stops, and another seeds. A gated leader no longer counts as a quorum for `recover-store`.

**Test.** `tests/store/test_member_faults.py`, `test_store_restarts_without_a_member_whose_peer_port_is_unreachable`.
Six of its nine cases fail at ce442ee.
