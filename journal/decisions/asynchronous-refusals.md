# Refusals that arrive after a machine is listed

## The problem

The controller was written against EC2, where `RunInstances` answers a stockout itself. Kubernetes answers 201 and marks the Pod
`Unschedulable` later. Compute Engine lists a failing instance, and one reported stockout took 100 s (googlefonts/fontbakery-dashboard#81).
An Azure create that failed can boot minutes later (Azure/karpenter-provider-azure#1907). All three drop deleted machines from their
listings, and bill stopped ones. A listing confirmed a launch, so the controller counted such a stockout as a success and then as a
boot failure of the revision. It closed no record on absence, and closed a record without a delete call.

## Where the provisioning state lives

| Option | Result |
| --- | --- |
| A new slot state, `provisioning` | 0.3.0 cannot decode it, so a rolling upgrade would take the record for damaged. |
| Stay `launching` until the outcome | The record cannot name the machine, so nothing could terminate it during a teardown, and it would run untracked. |
| `loading` with a stored flag | Compatible, but the flag only repeats what the cloud's listing says. |
| `loading`, and the leader remembers the slot | Chosen. No stored format changes. A new leader reads `is_provisioning` from the listing. |

The launcher's call ends when the cloud accepts, so nothing holds a call permit meanwhile. The leader lists a region every 2 s while a slot
provisions there, which is one call for any number of slots, and looks up only the machines that a listing omits. Providers never delete
by themselves: standbys list too, and only a fenced `terminating` record may precede a deletion. They report `is_stopped` instead.

`load_time_s` is measured from the launch, so it also bounds provisioning. No new timeout was needed.

## Slots that alternate between exhausted offerings

A backoff lasts 20 to 60 s and a refusal can take 100 s, so the first offering is open again when the second refuses. Measured in virtual
time with `AsynchronousMarket`: 24 replicas, 3 regions of 3 zones, a load time of 360 s, no spot capacity, seed 0. Each cell is the time
until 24 replicas are ready, and the number of create calls.

| On-demand sells in | Policy | Refusal after | Every launch counted | A probe within 20 s of a refusal | Always a probe (chosen) |
| --- | --- | --- | --- | --- | --- |
| 3 regions | risk | 8 s | 375 s, 621 | 375 s, 351 | 375 s, 188 |
| 3 regions | risk | 100 s | 469 s, 235 | 469 s, 129 | 467 s, 96 |
| 3 regions | spothedge | 8 s | 375 s, 345 | 375 s, 250 | 375 s, 147 |
| 3 regions | spothedge | 100 s | 467 s, 148 | 467 s, 125 | 467 s, 75 |
| 1 region | risk | 8 s | 439 s, 942 | 388 s, 308 | 386 s, 273 |
| 1 region | risk | 100 s | 15 ready after 1,800 s, 1,118 | 573 s, 223 | 571 s, 137 |
| 1 region | spothedge | 8 s | 752 s, 1,312 | 398 s, 239 | 388 s, 235 |
| 1 region | spothedge | 100 s | 828 s, 396 | 592 s, 183 | 571 s, 119 |

A wrong guess: spot stockouts alone were expected to starve the fleet. They do not, because both policies fall back to on-demand after a
refusal. The cycle needs on-demand stockouts too, which are common for GPUs.

A probe is one machine that the policy does not count, and its offering takes no other launch until its outcome. The first version used one only
within 20 s of a late refusal, to avoid a surplus machine when an offering has recovered. Its test passed for one demand only: with five other
values it missed the floor's deadline in 7 of 12 runs. A launch for growing demand went to an exhausted offering, was counted, and even made the policy
cancel loading on-demand machines. Now every slot that provisions in an offering whose last outcome was a refusal is a probe. That needs no state of its own,
survives a change of leader, and costs at most one surplus machine per recovered offering.

Counting a probe for its first 10 s was rejected on paper: it still cycles when four offerings refuse within 8 s each.

The first attempt in each offering still waits for its refusal. That adds one refusal delay per round of offerings to the floor's recovery.

## Interleavings

The crash and pause interleavings run against two such markets: one deletes ended machines, and one leaves them stopped and boots a refused machine 4 s later.
2,000 seeds each were run once. Three failed to converge, because the fake booted a machine that it had already reclaimed. They pass with the fake corrected.
Tracking stopped machines within 60 s failed too, as it must: with every controller down nothing can delete one. The guarantee says so.

## Listings that lag for minutes

EC2 may omit a new instance for 300 s, and a launch with an unknown outcome closed after 20 s. A provider now declares its delay. The
record stays open for that long, but the policy stops counting it after 20 s, so its replacement starts as early as before. A fleet at
`max_replicas` still closes it after 20 s, because the floor needs the slot.
