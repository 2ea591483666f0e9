# recovery-3: a recovery during the upgrade needs an operator again (open)

**Found by.** An independent model tester.

**Symptom.** After `recover-store` with members of ce442ee, an upgraded member refuses to rejoin, and a restart waits
for an operator.

**Cause.** Members of ce442ee store no recovery IDs, so they appear to have another history.

**Fix.** None. Treating missing IDs as unknown was rejected: a log that an aborted recovery moved to a high generation
looks the same, and could then undo a later recovery (storage-2).

**Test.** `tests/store/test_member_decision.py`, `test_store_that_was_recovered_during_the_upgrade_restarts_unattended`,
is expected to fail.
