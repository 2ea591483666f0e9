# fleet-20: status counted replicas that no router knew

An independent model tester found it on ce442ee. With the store down, status said `healthy` with 4 replicas, of which the router
reached 2.

**Cause.** Every ready agent counted, but routers learn addresses only from stored records.

**Fix.** A replica counts once its stored record has an address, or its agent reports a router's link.

**Test.** `test_status_omits_replicas_that_became_ready_without_a_store` in tests/controller/test_retirements.py.

**Cost.** One optional field in the agent's report.
