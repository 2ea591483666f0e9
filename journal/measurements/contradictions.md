# The manual's contradictions

An independent model listed 15 contradictions in the manual at ce442ee, Z1 to Z15. This page says how each was settled.

| ID | Subject | Settled |
| --- | --- | --- |
| Z1 | A slow worker's gaps | About 1 s, and more below a third of a core. The stronger claim is false (known-9). |
| Z2 | Slow routers at a tenth of the fleet | These were two runs. docs/reference/performance.md names both. |
| Z3 | Gaps in a surge | They exceed 250 ms at three times a worker's limit (known-22). The guarantees say so. |
| Z4 | A rollout retires no replica without a successor | True below `max_replicas`. At it no successor can start first, so 5% go, but never the floor. |
| Z5 | The floor survives the loss of a cloud | Only with several clouds. No placement within one cloud can survive its loss. |
| Z6 | Waits behind a cache miss | They can pass the target (known-18). The guarantees say so. |
| Z7 | One completion without a time limit | For a UUIDv7. Other IDs expire ([W2](../decisions/remaining-bounds.md)), which the README now says. |
| Z8 | A client that keeps reading gets its answer | Unless it is among the slowest when the buffers are full. Memory is finite. |
| Z9 | vLLM's `--enable-prompt-tokens-details` | The example has it. Without it, routing and sizing make different assumptions, and docs/routing.md gives both. |
| Z10 | `SpotmeshDegraded` | The alert has the definition of `degraded`. |
| Z11 | An engine's 4xx | Passed on, except five statuses that describe the replica and not the request. |
| Z12 | HAProxy's 503 | The stronger promise: it has `retry-after-ms`, and its code is in the error table. |
| Z13 | The exit code of `run` | 130 if interrupted. With `--host`, one host's records cannot be checked, so 0 means that it finished. |
| Z14 | Leaving a slow replica | Once a stream is as late as a new prefill takes. |
| Z15 | A ledger's failover, and Python's versions | 1 to 3.2 s, and 3.11 to 3.14. |
