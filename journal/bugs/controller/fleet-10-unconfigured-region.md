# fleet-10: a death in a removed region crashed every controller

An independent model tester found it on ce442ee. All 3 controllers exited with `KeyError`, and the record never closed.

**Cause.** The health check requested a listing from a market that was not configured.

**Fix.** Only records of configured regions are assessed, and silent machines elsewhere take no slot. No market can confirm that
those are gone, so their records stay, with a warning, until the operator cordons the region.

**Test.** The two `unconfigured_region` tests of tests/controller/test_retirements.py.

**Cost.** `teardown` waits for that cordon, because closing the records by itself could hide a paid machine.
