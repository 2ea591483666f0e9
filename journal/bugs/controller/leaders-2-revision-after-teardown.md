# leaders-2: the fix of operations-3 brought back a revision after a teardown

An independent model tester found it on 33b18cd. Two failed engine starts after `teardown`, `rollout 2` and `resume` launched 8
machines of revision 1.

**Cause.** The fallback revision outlived the teardown.

**Fix.** A teardown clears it.

**Test.** `test_revision_from_before_a_teardown_is_not_launched_again` in tests/controller/test_floor_recovery.py.

**Cost.** After a teardown, a revision that does not boot has no fallback.
