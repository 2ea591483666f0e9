# checkpoints-3: fast clock after recovery

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** After a recovery, one of two routers that ran 2 hours ahead gave every UUIDv7 a 504.

**Cause.** Any clock could date a recovery, without a limit.

**Fix.** A clock counts only up to 15 minutes beyond the others.

**Test.** `test_one_clock_that_is_hours_ahead_after_a_recovery_refuses_no_current_id`.

[That fix's entry](operators-2-late-correct-clock.md) has the costs and earlier attempts.
