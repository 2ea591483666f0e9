# operators-4: a distant `recover-ledger` never ended while the ledger served

**Found by.** An independent model tester.

**Symptom.** 200 ms from the store, the command printed nothing for 90 s.

**Cause.** It compares the head one round trip after reading it, and the ledger appends every 50 ms.

**Fix.** After a conflict, the command puts `ledger/recovery-pending` under a lease of 3 s. Every append requires that key to be
absent, and the recovery's transaction deletes it. The command now takes 5 s there, including its start.

**Rejected.** Overwriting the head without a compare: a crash before the second step would drop the commits in between.

**Test.** `tests/ledger/test_recover_command.py`, `test_recovery_preempts_a_server_that_appends_within_each_round_trip`.

**Costs.** One more compare per append. Commits wait for two round trips, or 3 s if the command is interrupted. Ledgers of
ce442ee ignore the key.
