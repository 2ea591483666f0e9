# capacity-17 and review-6: adding a region broke the status, and could end the controller

Two independent model testers found this in 0.4.0, on real processes. `/status` answered 500 during an `apply`, and a busy controller exited with `KeyError`.

**Cause.** `replace_config` set the configuration, and then waited for another task to create the markets. A status built in between found a region without one.

**Fix.** The configuration, the markets and the price feeds change without an `await` between them. Only the restart of their tasks is awaited.

**Cost.** None.

**Test.** `test_status_can_be_built_at_every_step_of_adding_a_region` in tests/controller/test_reconfiguration.py builds a status between any two callbacks.
