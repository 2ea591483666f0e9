# fleet-8: a rollout cancelled the successors of a wave

An independent model tester found it on ce442ee. All 4 loading successors were terminated, and no replica was ready for 8 to 12 s,
or indefinitely during a pause.

**Cause.** Outdated loading replicas were cancelled unconditionally.

**Fix.** The retirement gate keeps any loading replica without which the floor or the demand would wait longer.

**Test.** `test_rollout_keeps_the_loading_successors_of_a_wave` in tests/controller/test_retirements.py.

**Cost.** Such a replica is paid for until its own successor serves.
