# known-23: a restart needs all members (partly open)

**Found by.** The project's own journal and documents.

**Symptom.** A store without a quorum waits for every member. An aborted `recover-store` also delayed one later restart
by about 28 s.

**Cause.** The delay counted down only while the member could have seeded. The wait is deliberate: a stale disk looks
valid, so the missing member may hold the only copy of a write.

**Fix.** The delay now runs out while the member waits. Restarting from a majority loses acknowledged writes, which
`test_model_detects_a_recovery_that_waits_only_for_a_majority` shows.

**Test.** `tests/store/test_member_recovery.py`: `test_aborted_recovery_does_not_delay_a_later_restart` fails at
ce442ee, and `test_majority_restarts_unattended_while_one_member_stays_down` is expected to fail.
