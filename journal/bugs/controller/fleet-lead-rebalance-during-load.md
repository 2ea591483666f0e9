# fleet-lead-rebalance-during-load: a recommendation was ignored until the load ended

An independent model tester suspected it from the code, and a simulated fleet reproduced it. The same code had a worse fault: a recommendation closed its
offering even when no other sold, so the floor never returned.

**Cause.** Only serving replicas were checked for a recommendation, and the closure had no exception.

**Fix.** A loading replica with one does not count, and closes its offering. Below the floor, that offering stays open if no other sells.
The load is not cancelled: two zones that warn at once would then replace each other's machines without end.

**Tests.** `test_rebalance_recommendation_during_a_load_starts_one_successor` and the next test in tests/controller/test_floor_recovery.py.

**Cost.** The successor starts up to a load time earlier.
