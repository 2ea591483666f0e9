# recovery-2: replacing one of three members stopped the store

**Found by.** An independent model tester.

**Symptom.** By the runbook's new steps, the first restart lost the quorum, and the store stayed down while the operator
waited for that member.

**Cause.** The members with the old list waited for the one that had left, both to elect a leader and to restart.

**Fix.** Each report carries its supervisor's list. A member without a leader no longer waits for an unreachable one that
another's list omits, and stops, which is always safe. A member with the new list then seeds, after it has copied the most
advanced log.

**Test.** `tests/store/test_member_faults.py`, `test_one_of_few_members_is_replaced_by_a_rolling_restart`. It fails without
the fix.

**Costs and limits.** The change still costs a restart of the store, because a running leader cannot learn a new list. With
four members that restart starts 15 s later, and can recur. A replacement with the same name and addresses costs none; for new addresses, see
[upgrades-1](upgrades-1-same-name-replacement.md).
