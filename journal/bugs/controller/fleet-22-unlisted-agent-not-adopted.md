# fleet-22: a store loss bought a second fleet beside agents that were reporting

**Found by.** The project's own `test_wiped_control_store_is_rebuilt_under_load`, as a regression of [known-4's fix](known-4-replica-credentials.md).

**Symptom.** The store was wiped 2 s after four launches. Their agents reported, but the next leader launched four more machines.

**Cause.** A report was not adopted if the latest listing lacked its machine. A listing can be 10 s old, and can omit a launch for 20 s more.

**Fix.** Absence from a listing counts only against a machine that this process never saw in the store, and only if the listing was requested 20 s after
the process started. A listing that has the machine under another slot always counts.

**Test.** `test_loss_of_the_store_adopts_reporting_machines_that_no_listing_shows_yet` in tests/controller/test_retirements.py.

**Cost.** In a controller's first 30 s, a compromised replica can have an invented machine adopted, as at ce442ee.
