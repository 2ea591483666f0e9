# capacity-7 and capacity-8: removing a static host or a lost region

An independent model tester found both in 0.4.0, on real processes.

## A removed host's agent survived `teardown` (capacity-7)

**Cause.** A provider takes a machine that its options no longer lead to for gone, so the record closed. Nothing told the agent.

**Fix.** When `provider_options` change, each controller asks the new provider about the machines whose agents report, and rejects the change if one is said to be gone. That also
covers a renamed host, and a region that points at another account. A restart with an edited file passes no such check. So an agent is also told when its slot is
`terminating`, and ends its own machine if that still runs 45 s later.

**Rejected.** Keeping the record open while the agent reports would let a compromised replica hold a slot for ever. An immediate self-termination would double the
calls to the cloud for every retirement.

**Cost.** Such an `apply` takes up to 5 s more per controller. If the API fails or is slower, the change is accepted, since it may be the repair. An agent of 0.4.0 ignores the new field.

## A lost region could never be removed after any `apply` (capacity-8)

**Cause.** `apply` refused a region with records, and records closed only once the region was removed.

**Fix.** `apply` accepts the removal of a cordoned region whose API is unreachable and whose agents are all silent. No `--force` is needed: the cordon and the removal are
the operator's statement, as they already were with an edited file.

**Cost.** If the region was only cut off, its machines must be terminated by hand.

**Tests.** tests/controller/test_reconfiguration.py, and `test_agent_terminates_a_machine_that_outlives_its_slot` in tests/agent/test_service.py.
