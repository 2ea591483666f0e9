# dashboard-3: charts showed an outage after a controller's pause

An independent model tester found it on ce442ee. A 12 s pause left a sample with 0 ready replicas for an hour.

**Cause.** The sample was taken before the agents' reports arrived.

**Fix.** No sample is taken for 3 s after a stall, as after a start.

**Test.** `test_pause_of_a_controller_is_not_recorded_as_an_outage` in tests/controller/test_history.py.

**Cost.** None.
