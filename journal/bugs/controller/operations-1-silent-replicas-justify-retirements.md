# operations-1: upgrade step 5 drained the new fleet

An independent model tester found it on ce442ee. After the controllers' restart, 3 to 8 of 11 new replicas remained, and the old
machines filled `max_replicas`.

**Cause.** For 2 s the silent old replicas counted as ready, so the policy saw a surplus, and only the new ones could be retired.

**Fix.** In the [retirement gate](../../decisions/retirement-gate.md), only replicas whose agents report count towards the target.

**Test.** `test_silent_replicas_do_not_displace_their_successors_after_a_restart` in tests/controller/test_retirements.py.

**Cost.** That of the gate.
