# known-26: exceptions to the 60 s bound on untracked machines

It came from the project's own journal and documents. It is open. Two expected failures at the end of
tests/controller/test_leadership.py show the second and the last case. The options below were rejected by reasoning, not built.

| Exception | Why it stays |
| --- | --- |
| A launch stays unresolved while the API, all controllers or the store are unreachable | Only the cloud knows whether the call created a machine. The record stays open, so the machine has one. With working listings, a slot now closes within about 50 s (contracts-2). |
| No records between a store loss and the next leader | Only a leader writes records. The alternative is that confirmed agents terminate themselves when no controller answers, which turns each controller outage into the loss of the fleet. |
| A machine whose agent never starts needs a controller | On EC2 the boot script powers it off if the agent fails or cannot be started. If that script never runs, no code of spotmesh runs there. |
| Two deployments with one `name` in one account terminate each other's machines | A tagged, silent machine without a record is also what a leaked machine looks like. An ID in the store is lost with the store, when adoption is needed. A tag derived from the cluster token would leak the whole fleet when that token is lost and replaced. |
