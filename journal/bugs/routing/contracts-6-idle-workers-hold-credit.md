# contracts-6: idle workers hold all stream credit

An independent model tester found it at ce442ee, on real processes. With more workers than credits, a far router refused 40
of 40 requests on an idle fleet, and a near one 16 of 36.

## Cause

Each heartbeat renews a grant, used or not. A far replica was never tried without credit, and the agent rejected near
requests to protect the unused grants.

## Fix

- The agent accepts any request up to its target. Credit protects only the streams above it.
- A worker without credit sends a far replica one Start at a time, under the conditions of [contracts-5](contracts-5-far-idle-replicas.md). Conversations, which had no path without credit, use the same one.

## Attempts

A minimum grant of one stream was rejected without a trial: in a lasting shortage, every worker would send to each freed stream.
Grants that were capped to fit above the target caused [requests-5](requests-5-far-burst.md).

## Test

`test_worker_is_served_although_idle_workers_hold_all_credit` and `test_far_worker_without_credit_fills_partly_used_replicas`
in tests/router/test_spare_capacity.py fail without the fix. `test_far_replica_that_looks_free_gets_no_stream_without_credit`
asserted the bug. Two tests in tests/router/test_balancer.py replace it with the limits that it stood for.

## Cost

A far worker's burst within one round trip is limited to its grants, or one stream per replica without any. It cannot
know what other workers have sent, and cannot ask within 200 ms.

Credit is no guarantee if near workers fill a replica while far ones use all their grants. In simulated time,
a sudden flood of 17 times the capacity of 6 empty replicas with 4 rated streams, through 12 workers of which 4 were far, had
20 late refusals in 9 runs (36 with conversation keys), against 0 (2) at ce442ee. Those that were inspected came in the first
0.6 s. A flood of about 4 times had none, nor did one of 20 times on 20 rated streams and 9 workers.
