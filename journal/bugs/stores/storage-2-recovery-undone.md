# storage-2: a returning member undid a recovery

**Found by.** An independent model tester.

**Symptom.** Two members were restored and recovered while the third was down. At a later restart its abandoned log won,
and 10 of 10 IDs completed twice.

**Cause.** The recovery took the next generation of the reachable disks, which the missing member had already used.

**Fix.** A recovery starts at the next multiple of a million generations, which members of ce442ee order correctly too.
It also appends a random ID to a list that each log inherits. If the most advanced log's list does not extend every
other one, the members wait for `--source`. A generation derived from the wall clock was rejected, since a wrong clock
would then select the history.

**Test.** `tests/store/test_member_recovery.py`, `test_member_that_returns_after_a_recovery_does_not_undo_it` and
`test_disks_of_two_recoveries_from_one_backup_wait_for_the_operator`. Both fail at ce442ee.

**Costs and limits.** `spotmesh_store_generation` jumps at a recovery. A log's directory gains one empty file per
recovery.
