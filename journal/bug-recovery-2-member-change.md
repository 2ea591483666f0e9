# recovery-2: replacing one of three members stops the store (partly open)

**Found by.** An independent model tester.

**Symptom.** By the runbook's new steps, the first restart lost the quorum, and the store stayed down while the operator
waited for that member.

**Cause.** The leader still has the old list, so it neither invites the replacement nor removes the stopped voter.

**Fix.** The runbook now says to restart the remaining members together. That still costs one restart of the store,
because a running leader cannot learn a new list. A replacement with the same name costs none.

**Test.** `tests/store/test_member_faults.py`, `test_one_of_three_members_is_replaced_by_a_rolling_restart`, is expected
to fail.
