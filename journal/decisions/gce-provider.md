# The Compute Engine provider

## The problem

Compute Engine accepts an insert at once and reports a stockout up to 100 s later, in an operation. A deleted instance vanishes, a stopped one is called `TERMINATED`,
and names can be reused. Read consistency and the lifetime of `requestId` are undocumented. No real project was available, so the provider had to be safe under
either answer to each open question.

## Library

| Option | Import CPU | Memory | |
| --- | --- | --- | --- |
| google-cloud-compute | 1.71 s | 136 MiB | Blocking calls only. |
| google-auth, with aiohttp | 0.15 s | 21 MiB | Chosen, for controllers. |
| The standard library | | | Chosen, for replicas: a metadata token and one GET per secret. |

The fake validates paths, parameters, bodies and its own replies against the discovery documents in google-api-python-client (Apache 2.0, an 18 MB wheel).
That is a development dependency, because the one document of 5 MB would otherwise be committed and go stale. The schema does not check behavior, label syntax or permission names.

## Decisions

- **Operations are found by the instance's name**, with a documented regular expression filter. Remembering the operation's name alone would fail for a new leader, so that is only [a shortcut](../bugs/providers/clouds-3-filtered-lists.md).
- **A 404 proves nothing by itself.** It ends a machine if a finished deletion, preemption or definite refusal explains it, if another instance has the name, or after 20 s.
  An insert that failed with an internal error explains nothing, because its instance may still appear.
- **A listed instance that is stopping needs its insert.** A refused instance passes through the stopping states. Reported as stopped, it would count as a successful launch and a boot failure
  of the revision. Instances that an earlier listing showed as running skip this call, so a mass reclaim costs no extra calls.
- **`STOPPING` is not stopped.** A preempted instance drains its streams in that state.
- **Replicas only power off.** Deleting itself would need a permission that also deletes its peers. A disk stays billed until a controller returns.
- **Tags are metadata attributes**, because labels allow no capitals or dots. One lossy label narrows the listing.
- **An instance is told which secrets to read.** With bindings per secret, a missing optional one may give 403 and not 404.

## A wrong guess: looking a disk up is not enough

The first version checked for the boot disk only when it looked up or terminated a recorded machine. The contract test passed.
Then real controllers ran the real provider against the fake in virtual time, on 70 seeds of the interleaving test per cell. The table counts the seeds whose records and resources did not match 60 s after the last fault:

| The fake | Disks looked up: stockout, internal error | Disks also listed |
| --- | --- | --- |
| Convenient answers | 0, 0 | 0, 0 |
| Reads lag by 10 s | 0, 0 | 0, 0 |
| A failed insert or a deletion leaves the disk | 4, 2 | 0, 0 |
| All 11 switches | 3, 3 | 0, 0 |

A launch can have no record: a paused leader sends its one create after its successor has closed the slot, or the store is rolled back. A listing finds such an instance, but did not find its disk.
Now a listing also lists the service's disks, and reports a detached one as a stopped machine. That is one more call per zone, at most every 10 s. The disk's description carries the tags.

## A timer that restarted

A longer sweep, of 2,000 seeds per cell, then failed with all switches set: 4 seeds with stockouts and 5 with internal errors. The default settings passed 2,000 seeds each, and each single switch 154.
A preemption had left a disk and no operation. The 20 s timer restarted when it expired, so the look-up, the listing of the disk and the termination each waited again.
A confirmed absence is now remembered until the disk is gone. The same 2,000 seeds then passed with both errors. `make test` runs 24 seeds on each of four settings.

## What remains assumed

- The API shows a new instance or its operation within 20 s.
- The error codes, which come from the sources of cluster-autoscaler, Karpenter and SkyPilot. An unknown code is still a refusal, with a warning.
- That a spot price includes the local SSDs that some machine types have.
- The permission names. The fake checks one permission per method, not those that an insert implies.
