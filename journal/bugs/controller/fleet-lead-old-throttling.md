# fleet-lead-old-throttling: one throttled call closed a region for 20 s

An independent model tester suspected it from the code, and a simulated fleet reproduced it.

**Cause.** Only an accepted call reset `CallPacer.throttled_since`. A throttled call 10 minutes after another counted as 10 minutes of throttling.

**Fix.** 10 s without a call reset it too.

**Test.** `test_throttled_call_long_after_an_earlier_one_does_not_close_the_region` in tests/controller/test_launch_failures.py.

**Cost.** After each backoff, a region that always throttles holds its launches for 20 s, as it does the first time.
