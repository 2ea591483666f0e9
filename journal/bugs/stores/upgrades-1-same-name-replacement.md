# upgrades-1: a replacement with the old name and new addresses kept the store down

**Found by.** An independent model tester.

**Symptom.** By the runbook's steps, the first restart lost the quorum, and that member never became ready.

**Cause.** The fix of [recovery-2](recovery-2-member-change.md) compared only names. The member with the old configuration kept waiting for the old address.

**Fix.** Reports carry each member's `supervisor_address`. A member without a leader does not wait for an unreachable one on whose address the reports
differ. A member that has another address for someone than that member itself does not seed, unless no other can. All members derive this from the same reports,
so they select the same seed.

**Test.** `tests/store/test_member_faults.py`, the cases of `test_one_of_few_members_is_replaced_by_a_rolling_restart` that keep the name.

**Cost.** The same restart of the store as for a new name.
