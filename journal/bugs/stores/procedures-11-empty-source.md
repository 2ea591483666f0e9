# procedures-11: a source without a log erased the intact disks

**Found by.** An independent model tester.

**Symptom.** `recover-store --source` named the empty member. It exited with 0, and all logs were deleted.

**Cause.** The source only had to be reachable.

**Fix.** It is refused while another reachable member has a log. A member that returns later keeps its data
(procedures-1).

**Test.** `tests/store/test_member_recovery.py`,
`test_interrupted_recovery_leaves_the_store_stopped_and_can_be_repeated`.
