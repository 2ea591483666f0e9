# The health model: one availability per slot, one function for removals, one budget

## Problem

Every fault of a replica had its own rules. `Assessment` had 14 collections, five routines freed slots at `max_replicas`, and three of them terminated machines outside the
retirement gate. Unreachable replicas had no rate limit, and were tracked twice. Four known issues were gaps between those rules.

A live run added a fifth. Its host was short of CPU time, so about half of 59 replicas were silent for seconds. The controller launched 30 machines in 6 s,
and cancelled 22 of them in the next 8 s. It took each silence for the fault of one machine.

## The model

Each slot that is loading or ready gets one `Health` per pass (`controller/health/model.py`).

- **Availability** is the share of its rated load that the policy counts: its smoothed speed, or 0. Three detectors can set it to 0: silence, the engine, and the routers' links.
- **Removal** says under which conditions its machine may go: once it is replaced, for its slot, as a probe, because a timeout expired, or because it is gone.
- **A fault belongs to the narrowest domain that explains it:** the slot, the zone, the region, the revision, or the whole service. A fault of the service waits 20 s and not 5 s for successors, which would share it.
- **`select_removals`** is the only source of drains and terminations, apart from teardown, a drain's own timeout and the sweep of duplicate machines. It has one token bucket of 10% of the fleet per minute.
  A machine that is gone, and one that a rollout or the policy has replaced, cost no token. Nor does a disconnected one whose slot the floor needs.
- **A full fleet is one input,** `SlotShortage`. The detectors do not know of it. So a cloud's quota could become a second cause of the same shortage.

## Results

In virtual time, with the existing tests unchanged apart from five expected-failure marks.

| Fault | Before | Now | By which rule |
| --- | --- | --- | --- |
| Half of each region is silent or hung for 14 s, 24 replicas | 12 needless launches | 0 | The fault is the service's |
| Two replicas each hang, fall silent and lose their links, of 12 | 4 removed within 115 s | 2 | One budget |
| hangs-2: all engines hang for 8 s in every 40 s | Successors after each hang | Successors once | The same |
| hangs-2: a full fleet's present engines keep hanging | Never replaced | Replaced | One probe, then the newest replica is the evidence |
| zones-1: no router reaches a full fleet | Moves after 300 s | Moves after 45 s | The same probe |
| fleet-lead-unreachable-quota | Never replaced | Replaced | A quota is a shortage of slots |
| records-3: one unlinked replica of 40, and a stopped router | Counted as ready | A successor after 45 s | A longer timeout for weaker evidence |

On real processes, on a host with a load average of 40 to 100, each once: all 43 reproductions of earlier fleet and operations bugs passed. So did 200 s of random faults
with three new seeds, with 16 to 18 faults each, no double launch and no untracked machine. The four reproductions that need release 0.1.0 were not run.
The last fix under "Mistakes" came after those runs. The overloaded live run was not repeated.

## What it did not achieve

**It is not shorter.** The goal was a third less. The monitor, the gate, the two trackers, the outage history and the reconciler's routines for freeing slots had 996 lines. Their successors have 1,073.
The longest function fell from 87 lines to 44, and the files of 577 and 515 lines became ten of at most 221. The plan assumed that the rules were redundant. Most were not: about 450 tests fix their timeouts, some to the second.
Three simpler rules were dropped before they were built:

| Simpler rule | Why not |
| --- | --- |
| Two outages of any kind make a replica flap | A busy replica whose reports are late for 6 s in every 10 s must keep counting, because routers reach it. |
| A hang that all engines have at once waits 20 s | The first such hang must start successors, which are the only evidence of whose fault it is. |
| A fractional availability for silence | The policy buys whole machines, so it would only move the timeout. |

**Two of the fixes are partial.**

- zones-1: if the fleet is no larger than its floor, the probe still waits for `silent_replica_timeout_s`. The router may be at fault, and its recovery would then find the floor broken.
- records-3 is a timeout and not a consequence of the model. The controller cannot know whether a worker dials the replica. So it buys successors for at most a tenth of the fleet, and terminates none.
  While a router is stopped, those successors may be needless. The root fix is for routers to report their failed dials.

**Costs.** Machines that vanish in several regions at once, without a notice and without closing their connections, get successors up to 15 s later, unless a listing shows it sooner.
A whole region's silence still buys successors after 5 s, even if its cause is load.

## Mistakes on the way

- The service's mark ended with the first recoveries, so the last two hung replicas of twelve got successors. It now lasts 5 s longer.
- If a removal did not free the quota, the probes continued until no machine was left. The next removal now waits until the fleet has regained its size.
- An engine with one long hang a minute was unavailable for ever in a full fleet, and blocked its rollout. No existing test showed that. It now gives up its slot after 45 s of hangs in total.
