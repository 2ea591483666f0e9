# offers-3: stalling engine in full fleet

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** At `max_replicas`, an engine that hung for two thirds of the time was never replaced.

**Cause.** It waited for a successor that had no slot.

**Fix.** In a full fleet it is terminated if it is below its peers.

**Test.** `test_full_fleet_replaces_the_one_engine_that_keeps_hanging_briefly`.

[That fix's entry](records-lead-stalling-engine.md) has the costs and earlier attempts.
