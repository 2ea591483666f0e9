# fleet-lead-stopped-router: one silent replica hid a silent router's clients

The lead was a rollout of hundreds of replicas while a router does not report. A simulated fleet reproduced the fault.

**Cause.** While any ready replica was silent, as one of hundreds often is, the replicas' count of open requests was discarded. The
rollout then drained replicas that the silent router was using, although it might know no successor.

**Fix.** The count of the replicas that report is a lower bound, and is always compared.

**Not reproduced.** The 4 s after the only router's death, in which its last report is still current, permit no early retirement. A replica
without links is unverified at once, and unreachable only after 10 s (leaders-3).

**Tests.** `test_silent_replica_does_not_hide_a_silent_routers_clients` in tests/controller/test_retirements.py.
`test_death_of_the_only_router_retires_no_replica_before_its_successor_is_ready` also passes without this change.

**Cost.** None. A silent router with under 5% of the requests is still not noticed.
