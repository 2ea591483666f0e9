# The Azure provider

No call went to Azure. The sources are Microsoft's compute documentation and SDKs, and the issue trackers of Karpenter, dstack and the BOSH CPI.

## The problem

Azure differs from EC2 in ways that each threaten promise 4:

- A create is a PUT without a token, and its stockout arrives after the machine is listed. A failed create can boot minutes later.
- A machine is three resources: the VM, a disk and a network interface.
- A guest's power-off stays billed.
- A resource group's listing has neither power states nor error codes, and reads have no bound on staleness.

## Creating once

The create is [sent at most once](launch-fencing.md), so the interface is created inline and is no prerequisite. Two layers would repeat the PUT.
The SDK sends it four times on 429 or 500, unless `retry_total` is 0. aiohttp repeats it when the connection closes; a client middleware
turns those two exceptions into one that aiohttp does not retry. `If-None-Match: *` is not sent: it protects only while the name is taken, and its effect is unconfirmed.

## The library

| Option | Result |
| --- | --- |
| The SDK's typed operations | Decoding a listing of 1,000 machines took 415, 446 and 579 ms of CPU. A leader lists every 2 s during launches, on its event loop. |
| The SDK's pipeline (`send_request`), and msgspec for replies | 3.2, 3.3 and 4.8 ms, alternating with the above on the same bytes. Chosen. |
| Also `azure-mgmt-network` | 49 MiB more in each controller, for two calls. The compute client's pipeline makes them instead. |

The cost is that paths and API versions are written by hand. The fake therefore matches each request against the request builders of six SDK packages
(MIT, 67 MB installed, development only), and each body against the compute SDK's types. The REST specifications are not published as a package.
Replies are not validated, and the metadata service and the price list have no schema in any package.
The SDK's TypedDicts cannot annotate the request in the source: those with a base class mark every key as required.

## Power states

| Option | Result |
| --- | --- |
| Ignore them, because a stopped machine's agent is silent and the leader ends silent machines | My first design, and wrong. In virtual time a deallocated machine still existed after 75 s under all 8 behaviors: the leader keeps a silent machine, in case it is only cut off. |
| `statusOnly=true` | Exists only for a whole subscription, so each region's controllers would page through all regions' machines. Not built. |
| `Machine.may_be_stopped`: the leader looks up a listed machine while its agent is silent | One GET per silent machine and listing, and none in a healthy fleet. The machine is gone within 30 s. Chosen. |

A failed machine's error needs a GET too. It is kept for up to a minute, because one machine allows only 12 reads a minute.
`Failed` describes the last operation, which may be an extension that a policy installed. So a failed machine that runs is left alone unless its error is a refusal.
At most one listing in 8 s prompts look-ups, for the same reason. Of the other errors, only those of the guest count against the revision.

## Stale reads

A 404 counts only 30 s after the machine's `timeCreated`, by the `Date` of the same reply, so no controller's clock matters. A controller that never saw
the machine counts from its first 404. EC2's rule, an absence that lasts, would have delayed the end of every evicted machine's slot by 30 s.
A machine that is refused early holds its slot for those 30 s.

## Disks and interfaces

`deleteOption` is documented for a deletion, not for an eviction or a failed create. So a slot closes only when its disk and interface are gone too.
Azure chooses the interface's full name, and inheritance of tags is undocumented. Ownership therefore rests on the name: a hash of service and location, then the slot ID.
A scan each minute finds resources whose slot has no record, as after a self-deletion without controllers. It lists them as a stopped machine whose ID has no
`vmId`. That reuses the leader's fenced termination, and such an ID can never delete a VM. Deleting from the scan itself would let standbys delete.

## Self-termination

The agent exits, as on EC2, and the unit's `ExecStopPost` repeats DELETE with the machine's identity. This also covers a crash and a failed bootstrap.
No role can be limited to the calling machine, unless each slot gets a role assignment. That would give controllers the right to assign roles, and assignments take minutes to apply.

## Switches in the fake

`Behavior` has one switch per unconfirmed fact. `tests/providers/test_azure_controller.py` runs real controllers on the real provider in virtual time, with no switch, each alone and all:
evictions, teardown, late stockouts that boot, lost replies, a paused leader, a deallocation and a lost store. Unconfirmed and without a switch: the names of the permissions, and whether the identity's deletion needs more than `virtualMachines/delete`.
