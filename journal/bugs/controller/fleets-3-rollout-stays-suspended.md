# fleets-3: two failed boots suspended a good rollout for 30 minutes

An independent model tester found this regression at bf54ba4, on real processes, while one of two clouds was sold out. Status had no warning.

**Cause.** The missing reserve counted as a shortage, although the old revision could not buy it either. A probe then succeeded in another zone,
which ended the revision's own streak of failures. Probes and the warning both depended on that streak, but the suspension on those of the zones.

**Fix.** The reserve for a cloud's loss counts only if the new revision fails in another cloud. Without the revision's streak, probes go to the
zones that failed, and the warning names the latest failure.

**Test.** `test_two_failed_boots_suspend_a_rollout_only_briefly_during_a_stockout` in tests/controller/test_floor_recovery.py.
