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

**It is hardly shorter.** The goal was a third less, or 664 lines. The monitor, the gate, the two trackers, the outage history and the reconciler's routines for freeing slots had 996 lines.
Their successors had 1,073, and have 947 after [a second pass](#the-second-pass).
The longest function fell from 87 lines to 44, and the files of 577 and 515 lines became ten of at most 221. The plan assumed that the rules were redundant. Most were not: about 450 tests fix their timeouts, some to the second.
Three simpler rules were dropped before they were built:

| Simpler rule | Why not |
| --- | --- |
| Two outages of any kind make a replica flap | A busy replica whose reports are late for 6 s in every 10 s must keep counting, because routers reach it. |
| A hang that all engines have at once waits 20 s | The first such hang must start successors, which are the only evidence of whose fault it is. |
| A fractional availability for silence | The policy buys whole machines, so it would only move the timeout. |

**Two of the fixes are partial, and no model can complete them.**

- **zones-1.** If the fleet is no larger than its floor, the probe still waits for `silent_replica_timeout_s`. A fleet that nothing reaches and routers that reach nothing
  give the controller the same inputs, until a machine has loaded elsewhere. At `max_replicas`, that machine needs the slot of a replica of the floor.
  If the routers are at fault and recover, the controller itself has then broken the floor for a load time. So one of the two cases must lose, and the operator's timeout chooses which.
  Probing after 45 s fails `test_router_that_reaches_no_replica_gets_replicas_in_an_untried_region`, which requires the floor to stay. One spare slot removes the conflict.
- **records-3.** The model scales each timeout to its evidence: 10 s for a zone, 20 s for a replica that a worker must be dialing, and 45 s for one that no worker may be dialing.
  The last case cannot be decided. While a replica's home router is stopped, nobody dials it, so a blocked replica and a healthy one look the same.
  The first guess was that routers should report their failed dials. That would decide the case of running routers, but a stopped router reports nothing.
  So the controller buys successors for at most a tenth of the fleet, and terminates none. While a router is stopped, those successors may be needless.

**Costs.** Machines that vanish in several regions at once, without a notice and without closing their connections, get successors up to 15 s later, unless a listing shows it sooner.
A whole region's silence still buys successors after 5 s, even if its cause is load.

## The second pass

The count covers `model`, `monitor`, `silence`, `engines`, `removals`, `retirement_gate`, `reachability` and `outages`, and the reconciler's 34 lines that measure a shortage of slots. No test changed.

| Simplification | Lines |
| --- | --- |
| The gate checks loads, drains and unreachable replicas against one demand and one floor. An inherited fleet is a count that raises that floor, and not two sets of slots. | -50 |
| Silent machines that listings omit are left to the look-ups, which get the cloud's confirmation. The detector had a second, weaker rule for them. | -31 |
| A region flaps in the same history as a replica. | -21 |
| A zone's failure is one record, and not three sets. | -19 |
| The budget is the shared token bucket. | -5 |

One rule for the floor and the demand of a cancelled load failed two tests: the demand may wait 10 s for a later load, and the floor may not.

**Why 664 was not reached.** Eighteen of the remaining rules were removed, one at a time. Each removal failed an existing test:

| Rule | A test that needs it |
| --- | --- |
| Scattered faults wait 20 s | `test_brief_fault_of_some_replicas_in_every_region_buys_nothing` |
| A controller that is cut off trusts the routers | `test_controllers_that_are_cut_off_from_a_serving_fleet_buy_nothing` |
| A repeated silence waits 40 s while routers reach the replica | `test_intermittent_fault_buys_successors_only_once` |
| Regions, zones and engines flap | `test_floor_returns_beside_a_region_whose_network_flaps`, `..._whose_route_flaps`, `test_engine_with_recurring_long_hangs_is_replaced_instead_of_a_healthy_one` |
| A silent router protects its region's replicas | `test_silent_replicas_give_up_their_slots_at_max_replicas_unless_they_serve` |
| A silent region gets one launch at a time | `test_floor_does_not_wait_for_launches_in_a_silent_region` |
| Shared hangs, and the newest replica as their evidence | `test_long_hangs_that_all_engines_share_replace_each_at_most_once`, `test_hanging_majority_of_a_full_fleet_is_replaced_once_a_successor_works` |
| Brief hangs, crash loops and slow engines | `test_engine_that_keeps_hanging_briefly_gets_a_successor`, `test_engine_in_a_crash_loop_is_replaced`, `test_slow_replicas_are_replaced_at_a_limited_rate_and_new_before_old` |
| The probe waits at the floor, and a quota's removal waits for its successor | The test under zones-1, `test_quota_that_a_removal_does_not_free_costs_one_unreachable_replica` |
| The inherited fleet, and shortfalls that the policy accepted | `test_fleet_without_its_forecast_follows_a_fall_at_the_bounded_rate`, `test_empty_region_blocks_neither_a_rollout_nor_scale_in` |
| Replicas that nobody may be dialing | `test_unreachable_replica_of_a_large_fleet_gets_a_successor_while_a_router_is_stopped` |

That does not prove that no shorter model exists. But one of 664 lines would have to produce all these outcomes from fewer rules, and none was found.

On real processes, after this pass, the same 43 reproductions passed once each, at a load average of about 100. So did random faults with three new seeds.

## Mistakes on the way

- The service's mark ended with the first recoveries, so the last two hung replicas of twelve got successors. It now lasts 5 s longer.
- If a removal did not free the quota, the probes continued until no machine was left. The next removal now waits until the fleet has regained its size.
- An engine with one long hang a minute was unavailable for ever in a full fleet, and blocked its rollout. No existing test showed that. It now gives up its slot after 45 s of hangs in total.
