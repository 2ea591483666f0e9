# witnesses-2: fast host votes twice

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** After a recovery, one of two hosts that ran 2 hours ahead gave every current UUIDv7 a 400.

**Cause.** The host's ledger and its router each counted as a clock.

**Fix.** The limit follows both medians of the routers.

**Test.** `test_one_clock_that_is_hours_ahead_after_a_recovery_refuses_no_current_id`.

[That fix's entry](operators-2-late-correct-clock.md) has the costs and earlier attempts.
