# operations-15: `cordon --wait` crashed for a removed region

An independent model tester found it on ce442ee. Repeating the command after the region left the configuration ended with
`KeyError`.

**Cause.** Progress indexed the status by a region that it no longer had.

**Fix.** Status counts records by region, configured or not, and progress uses that count. `uncordon` of such a region can be
repeated too.

**Test.** tests/controller/test_progress.py.

**Cost.** One more status field, `replicas_by_region`.
