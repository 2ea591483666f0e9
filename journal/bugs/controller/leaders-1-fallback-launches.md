# leaders-1: the fix of operations-3 filled `max_replicas` in a partition

An independent model tester found it on 33b18cd. During a rollout, 21 machines of the old revision were launched in a cut-off
region in 14 s.

**Cause.** The fallback launch looked for its own machines in the policy's snapshot, which omits a silent region's probes.

**Fix.** It skips silent regions, and those in which a record of that revision has not loaded yet.

**Test.** `test_rollout_launches_one_machine_at_a_time_in_a_region_that_is_cut_off` in tests/controller/test_floor_recovery.py.

**Cost.** None was measured.
