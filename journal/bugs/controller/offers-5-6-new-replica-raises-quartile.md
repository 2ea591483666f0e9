# offers-5-6: new replica raises quartile

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** With brief hangs that all engines shared, one lost machine doubled the fleet (offers-5), or started a chain of terminations at `max_replicas` (offers-6).

**Cause.** A new replica has not hung yet, so its peers looked worse.

**Fix.** Replicas that have been ready for under 40 s are omitted from the quartile.

**Test.** `test_new_replica_is_no_measure_of_the_brief_hangs_that_all_engines_share`.

[That fix's entry](records-lead-stalling-engine.md) has the costs and earlier attempts.
