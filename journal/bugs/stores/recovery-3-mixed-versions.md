# recovery-3: a recovery during the upgrade needed an operator again (partly open)

**Found by.** An independent model tester.

**Symptom.** After `recover-store` with members of ce442ee, an upgraded member refused to rejoin, and a restart waited
for an operator.

**Cause.** Members of ce442ee store no recovery IDs, so they appeared to have another history.

**Fix.** Only a recovery starts a generation that is a multiple of a million. Logs of one cluster that are both in that
generation have one history, unless their IDs contradict each other. The member with fewer IDs adopts the others'.

**Rejected.** Treating missing IDs as unknown in any generation: a log that an aborted recovery moved to a high generation
looks the same, and could then undo a later recovery (storage-2).

**Test.** `tests/store/test_member_recovery.py`,
`test_store_that_was_recovered_during_the_upgrade_restarts_unattended`. It fails without the fix.

**Costs and limits.** If a member of ce442ee restarts the recovered store, its generation is no longer the recovery's, and
the upgraded member waits until its directory is emptied.
`test_store_that_an_earlier_release_restarted_after_a_recovery_restarts_unattended` is expected to fail.

**A loss that this fix allowed**, from an independent model tester's lead. On real processes, 5 of 5 IDs completed twice. Two recoveries of one backup choose the same
generation. A disk without IDs from the abandoned one adopted the ID of the other, and could win by its position. A recovery
now starts at one of 50,000 terms within its generation, selected by its ID. A disk adopts an ID only if its own term is less
than 10,000 above that one. Any other disk of the generation is a conflict, which waits for the operator. The cases of
`test_disks_of_two_recoveries_from_one_backup_wait_for_the_operator` with old members fail without that. Two recoveries
that members of ce442ee both seeded are still not told apart, as in that release.
