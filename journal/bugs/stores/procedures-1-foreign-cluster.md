# procedures-1: a member deleted the log of another cluster

**Found by.** An independent model tester.

**Symptom.** The members started once without their volumes and formed an empty store. A rolling restart with the
volumes then erased all three logs.

**Cause.** An invitation was accepted before any check of the cluster ID.

**Fix.** A member neither is invited nor joins if its log comes from another cluster or recovery, unless it took part in
the `recover-store --source` that abandoned that log.

**Test.** `tests/store/test_member_faults.py`, `test_disks_that_return_to_a_store_that_formed_without_them_are_kept`.
