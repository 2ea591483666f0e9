# successors-3: shared hangs grow fleet

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** Brief hangs that all engines shared grew a fleet of 4 to `max_replicas`.

**Cause.** Each engine's share of hung time was judged alone.

**Fix.** It is compared with the upper quartile of the fleet.

**Test.** `test_brief_hangs_that_successors_share_end_no_serving_replica`.

[That fix's entry](records-lead-stalling-engine.md) has the costs and earlier attempts.
