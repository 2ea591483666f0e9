# leaders-3: the fix of fleet-3 replaced new replicas without end

An independent model tester found it on 33b18cd. A rollout at `max_replicas` waited for a sold-out region, and terminated 9 and 13
new machines in 120 s.

**Cause.** The slot that was freed for the successor went to the demand instead, and was then freed again.

**Fix.** The slot stays reserved for that region. Three of the tester's leads were fixed with it: a replica counted as unreachable
as soon as its router died, a failed restart lost its slot during a pause, and hung replicas hid silent ones that routers reached.

**Test.** `test_rollout_at_max_replicas_waits_for_a_sold_out_region_without_churn` and the next test in
tests/controller/test_floor_recovery.py, and `test_links_that_just_closed_justify_no_retirement` in
tests/controller/test_retirements.py. The third lead has no test.

**Cost.** One replica less serves until the region sells.
