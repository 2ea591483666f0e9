# fleet-19: machines were launched after a pause or teardown

An independent model tester found it on ce442ee. Four machines started 41 to 46 s after the command, when an unreachable API
returned.

**Cause.** An uncertain launch was replayed in every mode.

**Fix.** During a pause or teardown, and in a cordoned region, no call is sent, and listings resolve the slot.

**Test.** `test_uncertain_launch_is_not_replayed_after_a_command_forbids_it` in tests/controller/test_launch_failures.py.

**Cost.** Such a slot stays open for 20 s after its last call.
