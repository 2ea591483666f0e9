# fleet-14: `pause` drained running replicas

An independent model tester found it on ce442ee. A dip in demand during a pause terminated 7 or 8 of 11 replicas, and 62% of later
requests were refused.

**Cause.** Scale-in ignored the pause.

**Fix.** Neither the policy nor the retirement gate retires anything during a pause.

**Test.** `test_dip_in_demand_during_a_pause_retires_no_replica` in tests/controller/test_retirements.py.

**Cost.** A paused fleet keeps its surplus.
