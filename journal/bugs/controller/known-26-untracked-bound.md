# known-26: exceptions to the 60 s bound on untracked machines

It came from the project's own journal and documents.

## Fixed: two services with one `name` terminated each other's machines

`spotmesh init` gives every service the same name by default.

**Cause.** A tagged, silent machine without a record is also what a leaked machine looks like.

**Fix.** A slot ID ends with a marker and 32 bits derived from the cluster token. A controller leaves alone a machine that has another token's
ID and no record, and status warns of it. The ID keeps its 32 hexadecimal digits, so no provider, IAM policy or stored format changes. An ID in
the store was rejected, because it is lost exactly when adoption is needed.

**Tests.** `test_machine_that_another_cluster_token_launched_is_neither_adopted_nor_terminated` and the next test in tests/controller/test_leadership.py.

**Cost.** If the token and the control store are both lost, the operator terminates the old machines. Whoever can list machines can test guesses
of the token, which `init` makes 256 bits long.

## Open

Two expected failures in the same file show the second and the last case.

| Exception | Why it stays |
| --- | --- |
| A launch stays unresolved while the API, all controllers or the store are unreachable | Only the cloud knows whether the call created a machine. The record stays open, so the machine has one. With working listings, a slot now closes within about 50 s (contracts-2). |
| No records between a store loss and the next leader | No writer exists. An agent cannot tell this from an outage of the controllers alone, because it has no access to the store. Agents that ended themselves would turn each such outage into the loss of the fleet. |
| A machine whose agent never starts needs a controller | On EC2 the boot script powers it off if the agent fails or cannot be started. If that script never runs, no code of spotmesh runs there. |
| One `name` with a copied cluster token, or with machines that an earlier release launched | Such a machine is identical to one of this service whose record was lost. |
