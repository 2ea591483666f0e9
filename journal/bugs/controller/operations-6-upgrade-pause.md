# operations-6: a pause between router upgrades shrank the new fleet

An independent model tester found it on ce442ee. The new fleet fell from 11 to 7 replicas, and 13% of requests were refused after
the second restart.

**Cause.** A configured router that had never reported counted as no demand.

**Fix.** As for fleet-12: the old replicas are silent, so the stored forecast is held until every router reports.

**Test.** `test_forecast_stays_while_a_router_and_its_replicas_have_never_reported` in tests/controller/test_silent_routers.py.

**Cost.** The new fleet does not shrink during the upgrade.
