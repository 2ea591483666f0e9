# capacity-16: a schedule was missed after a clock correction

An independent model tester found this in 0.4.0. A controller started 10 minutes slow, its clock was corrected, and the window opened with 1 replica instead of 4.

**Cause.** The controller's clock keeps its offset from the start, so that a step expires no timeout. Schedules used it too.

**Fix.** Schedules use the system clock.

**Not changed.** The times in the status and its history stay on the controller's clock until a restart. Commands subtract them from each other, and the history must stay in order.

**Cost.** None. **Test.** `test_schedule_follows_a_correction_of_the_system_clock` in tests/controller/test_reconfiguration.py.
