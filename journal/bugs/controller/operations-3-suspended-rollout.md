# operations-3: a suspended rollout lost the old revision

An independent model tester found it on ce442ee. After the last old replicas were lost, only the failing revision was launched,
and none was ready after 420 s.

**Cause.** The fallback revision was derived from the records that were ready at that moment.

**Fix.** The leader stores the last revision that had proven replicas. It also launches that revision in a region that the floor
lacks, if the new one fails only there, which was one of the tester's leads.

**Test.** `test_suspended_rollout_launches_the_old_revision_after_its_last_replica_is_lost` and the next test in
tests/controller/test_floor_recovery.py.

**Cost.** One optional field in `controller/summary`.
