# carried-13: on Azure, one replica could delete the others

**Found by** an independent model tester, in the guide's list of limits. No call went to Azure, then or now.

**How it showed.** Azure bills a machine that is powered off, so a machine must delete itself to keep promise 4. All replicas share one identity, which may delete any machine in the resource group.

**Cause.** That role has no right to list, so an attacker needs each victim's name. A name contains the slot ID, with 64 random bits and an 80-bit digest under the admin token. But the host name was the first 63 of the name's 64 characters,
and Azure's DNS answers reverse queries for every address of a network. So a scan of the subnet and 16 guesses per machine were enough.

**Fix.** The host name is a hash of the machine's name. I then read the other ways in which a replica could learn a name or a slot ID:

| Way | Result |
| --- | --- |
| Resource Manager | The role has only `virtualMachines/delete`. |
| Another agent's link | It refuses a replica's certificate. |
| Another agent's admin port, whose token the replicas share | Its metrics and its readiness name no slot or machine. |
| Messages from controllers and routers to an agent | None has another replica's identity. |
| Scheduled Events | Microsoft says that the events of a standalone machine reach only that machine. The same page also lists "all the VMs in an availability zone" as a scope. If that applied, a replica would learn the names of machines that already have an event. Unconfirmed. |

**Not kept.** From Microsoft's documents and by reasoning; none was built.

| Option | Why not |
| --- | --- |
| A system-assigned identity per machine, with a role on that machine alone | This is the only real scope. But Microsoft advises against it for short-lived machines: creating identities is rate-limited, and a deleted one counts toward the directory's quota for 30 days. An assignment can take minutes to apply, and a controller that dies between the two calls leaves a machine that cannot delete itself. Controllers would also need the right to assign roles. |
| A condition on the shared role | A condition cannot compare the caller's machine with the target, since all callers are one principal. |
| No role, and a power-off as on Compute Engine | The machine would stay billed until a controller deletes it, which gives up promise 4. |
| A deletion lock on each confirmed machine | Its effect on an eviction is undocumented, and a machine whose agent exits could not delete itself. |

**What remains.** The protection is a secret name, not a permission. An operator who gives the identity a reader's role loses it, and `validate --cloud` does not check for that. Machines of 0.4.0 keep their host names until a rollout replaces them.

**Cost.** A host name no longer shows its slot.

**Test.** `test_host_names_in_the_networks_dns_reveal_no_part_of_a_slot_id`, which fails on 0.4.0.
