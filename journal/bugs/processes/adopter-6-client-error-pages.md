# adopter-6: a customer's too-long prompt fired a critical alert

**Found by** an independent model tester.

**How it showed.** Four prompts beyond the context, among about 30 requests, fired `SpotmeshStreamsFailing`. The status stayed `healthy`.

**Cause.** `spotmesh_router_failed_total` counted every admitted stream that ended with an error. The status already left out the codes that a client causes.

**Fix.** The metric now counts what the status counts. It thereby also leaves out duplicates, flex requests, and late refusals, which `spotmesh_router_refused_total` has. `spotmesh_router_errors_total` still has every code.

**Rejected.** Subtracting codes in the alert rule. `errors_total` also counts requests that were never admitted, and the list of codes would exist twice.

**Test.** `tests/router/telemetry/test_metrics.py`.
