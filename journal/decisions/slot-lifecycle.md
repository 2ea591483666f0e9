# Slot records, fenced writes and recovery

## Problem

No machine may run untracked for over 60 s, and no slot may be launched twice, whatever happens to a controller. A
fence protects the store but not the market, launch replies get lost, listings lag by up to 20 s, and a store write
that timed out may still land.

## Writes

| Option | Assessment |
| --- | --- |
| One transaction per record | Not built. At a quorum round trip of 160 ms, 2,000 slots need hundreds of concurrent transactions, or minutes. |
| Batches that compare the fence | Insufficient. A batch that timed out can land after a later batch of the same leader, and a rolled-back store that still has the leader key goes unnoticed. With only this, seed 203 of the interleaving test leaves a machine without a record. |
| Batches that also compare each record | Not built. It orders writes per key, but needs a read per key to resolve a timeout, and misses a rollback of keys that are not being written. |
| Batches chained by a sequence key (chosen) | One extra compare and put. Gives a total order, makes a repeat safe, and resolves a timeout with one read. Only one batch is in flight: 127 writes per round trip. |

## Testing

The real controller runs on an event loop with simulated time, where a pause holds back every callback of one
process. Replacing only the store and market calls with blocking fakes would have let a "paused" leader's timers
run on. An interleaving takes about 55 ms, and 4,000 pass. To see whether the test can fail,
`experiments/controller_mutations.py` removes one mechanism at a time:

| Removed | First failing seed | Failure |
| --- | --- | --- |
| Waiting for the `launching` record | 0 | Launch before the record |
| Waiting for the `terminating` record | 0 | Termination without a record |
| Replay of inherited launches | 2 | Records without machines after 60 s |
| Fence and sequence | 17 | Records and machines differ after 60 s |
| Sequence only | 203 | Machine untracked for over 60 s |
| Adoption | 221 | Machine untracked for over 60 s |

By design, swapping the order of the write and the call should not break the 60 s bound (not measured), because
adoption and the agent's 45 s self-termination each cover the gap. `experiments/launch_before_record` therefore also
confirms agents from memory. With all controllers killed for 70 s during a load, the checker found 4 untracked
machines; the product held every promise in the same scenario.

## What went wrong

- **Phantom adoptions.** Tombstones of terminated machines first lived in the leader's term. In a 900 s run of the
  controller faults at a fifth of the fleet, on a host so overloaded that leadership changed 17 times, new leaders
  adopted 14 machines, and 15 "ended without a notice" in a scenario with no such reclaims. The logs fit stale
  listings of machines that the previous leader had terminated, and each fed a false preemption to the hazard model.
  Now every controller remembers the deletions that it watched, and a machine known only from a listing counts as
  loading, so that it cannot justify retiring a real one. Promise 4 held in that run.
- **Trusting the policy with the floor.** After a total stockout, the policy cancelled on-demand machines that had
  loaded for a minute in favor of new spot ones, while none was ready. The reconciler now keeps the oldest loading
  replicas that the floor needs.
- **A wrong convergence check.** The first version expected the fleet to return to its target after a lost store.
  It did not, rightly: a policy does not shrink an inherited fleet before it has measured demand, and the fake world
  had no router. It has one now, and the 60 s bound applies to records and machines matching one to one.

## Stepping down

Stepping down whenever the markets are unreachable makes leadership rotate during a market outage. Instead, standbys
list the markets too, and an impaired leader asks them for their status. It counts only listings newer than its own
first failure, or a common outage would look like a private one for up to 10 s. In the live run above, a leader cut
off from the markets stepped down after 18 s. That is slow against a 30 s notice: two listings must time out, a
standby must list once, and two checks 2 s apart must agree.

## Interleavings and speed

`pytest tests/controller/test_interleavings.py` runs two real controllers in simulated time, and crashes or pauses one
around each store write and market call: 400 interleavings, and 3,600 more with `-m scenario`.
`python -m tests.support.control_plane.interleavings SEED` replays one.

`python -m benchmarks.controller_scale` runs the `risk` policy with over 2,000 replicas in 100 zones and 15 notices per
second, on a simulated network without API rate limits. It does not count the time to read agents' links. Three runs
on one core of a shared AMD EPYC host:

| Measure | p50 | p99 |
| --- | --- | --- |
| CPU time of a pass | 18 to 27 ms | 33 to 39 ms |
| Notice to the launch call's arrival | 248 to 256 ms | 549 to 971 ms |
