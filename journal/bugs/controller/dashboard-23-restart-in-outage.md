# dashboard-23: controllers that restarted in an outage bought three times the fleet

An independent model tester found this in 0.4.0. The forecast was 28.4 replicas instead of 6.5, and the fleet rose to 38.

**Cause.** A refused request counts with the mean duration of streams. A new process that has seen no admitted request assumed 10 s. The scenario's streams last 2.2 s,
and 10 / 2.2 x 6.5 is 29.5.

**Fix.** The leader stores the duration that it measured under steady traffic. A controller uses it until it has its own.

On real processes, with the same faults, the target stayed at 11 to 13 and 14 replicas were ready afterwards.

**Cost.** One number in the leader's summary, rounded to two digits so that it causes few writes. A new service, or one whose store was lost too, still assumes 10 s.

**Test.** `test_controller_that_restarts_in_an_outage_keeps_the_duration_of_streams` in tests/controller/demand/test_request_mix.py.
