# Buying capacity: machine types, prices, reservations, schedules and a budget

## Problem

A week of spot traces cost 0.41 to 0.42 of on-demand, where 0.333 is the limit. The policy knew one machine type at one fixed price. A model that tried the product
as a new user found two faults. A second GPU type was replaced in a loop, because it was slow beside the first. A reservation, described as a cheap region, made the policy
buy on-demand beside free spot. A model's reduced prototype predicted 0.263 for three types at current prices, 0.246 with overflow too, and at most 0.007 from a seasonal forecast.

## Design

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Unit | One replica of the default type. Another type counts as the smaller of its decode and prefill ratios. | Weights that follow the workload would use lopsided types better, but would change the fleet's size whenever the traffic mix does. Not built. |
| Demand with slower types | Streams are converted to the default type's speed, as for a slow replica. | Otherwise a slow type counts twice: as less capacity, and as more open streams. |
| Correlation | Learned per region and pair of types, from drops in one zone. Four nested shocks: pool, type, zone, region. | With one type this is exactly the earlier model. |
| Base and fallback | A pool is *base* if the policy keeps its replicas: reserved, spot below the cheapest on-demand price that sells, or on-demand below the mean spot price. | The earlier static threshold was the cause of the reservation fault: it took a price that nobody could buy. |
| Bad prices | Outside a factor of 10 of the configured price, the last accepted price stays, also across leaders. | Falling back to the configured price would itself move the fleet. |
| Budget | Limits launches, and drains ready replicas by price per unit. Spot successors of on-demand may exceed it by 10%. | A strict limit leaves a fleet that spent its budget on on-demand no room to return to spot, except through a shortage. |
| Schedules | cron or a single time, evaluated by `cronsim`. | In the hour that daylight saving repeats, its next match can lie in the past, which opened the window twice. Matches are now filtered by Unix time. |

[Overflow](overflow.md) has its own entry.

## Results

`experiments/placement/purchasing.py`, one simulated week, 12 regions. Cells are cost relative to on-demand / unserved per million. *Pools* is *ample* with two further types of
capacity 0.5 and 2, and 24 months of GCE prices compressed into the week. Overflow is 20,000 streams, a tenth of the peak, at twice the on-demand price.

| World | Seeds 0 to 4: mean cost / unserved range | Target | Clairvoyant bound | SpotHedge, seed 0, by extra replicas ([five seeds](#later-measurements)) |
| --- | --- | --- | --- | --- |
| ample | 0.4187 / 67 to 73 | | 0.333 | 70: 0.430/398; 95: 0.458/112 |
| tight | 0.4118 / 91 to 100 | | 0.335 | 45: 0.402/475; 65: 0.427/103 |
| ample, overflow | 0.3681 / 43 to 50 | 0.37 | 0.333 | 10: 0.373/395; 20: 0.380/242; 45: 0.403/45 |
| tight, overflow | 0.3624 / 37 to 45 | 0.37 | 0.335 | 0: 0.362/165; 15: 0.371/32; 30: 0.386/6 |
| pools | 0.2660 / 39 to 56 | 0.275 | 0.197 | 30: 0.344/108; 50: 0.363/2 |
| pools, overflow | 0.2475 / 5 to 11 | 0.255 | 0.197 | 0: 0.324/0; 10: 0.325/0 |

SpotHedge spreads over all pools whatever their price, so most of its distance on *pools* is price and not risk. With overflow on *tight*, it comes within 0.004 at 100.
Seeds change the noise and the victims, and not the traces.

**Other worlds.** The validation split replays the last 40% of each trace at new offsets, with capacities, prices and traffic varied by 20%. No constant of this change was tuned on any world,
but the policy's older constants were tuned on the base worlds.

| World | Three validation weeks | With overflow | Bound | Release 0.3.0 |
| --- | --- | --- | --- | --- |
| ample | 0.357/118, 0.392/125, 0.376/48 | 0.326/9, 0.353/83, 0.340/6 | 0.281 | 0.357/115, 0.392/128, 0.376/49 |
| tight | 0.395/73, 0.394/122, 0.406/101 | 0.358/25, 0.358/32, 0.367/17 | 0.315 | 0.395/75, 0.394/140, 0.406/95 |
| pools | **0.263/146, 0.262/152, 0.261/176** | 0.244/24, 0.243/48, 0.242/17 | 0.194 | |

So **without overflow, the default misses 100 per million on all three *pools* weeks.** With `availability_target: 0.99995` they give 0.269/66, 0.268/123 and 0.270/103.
The cause was [found later](#later-measurements). It is neither the limit on canaries (161, 194 and 155 without it) nor the learned correlation (158, 211 and 185 with a fixed one). One type also exceeds 100 on these traces, by less.

**Without the new keys,** seed 1 of *ample* and *tight* gave the same figures as 0.3.0 to the last digit (0.4186/70.2 and 0.4115/90.9) after the last change to moves. The later
[change to the forecast](demand-by-usage.md) made them 0.4187/73.1 and 0.4116/91.8. Over seeds 0 to 4, 0.3.0 has 0.4186/68 and 0.4116/92, against 0.4187/70 and 0.4118/94 now.
On 60 generated storms, 0.3.0 has 0.3752/5,571 and this 0.3755/5,552. A planning pass for 2,200 replicas takes about 1.35 times as long (216 ms after a cloud's loss; one noisy comparison).

### Each feature by itself

Seed 0, so differences below about 0.002 are noise.

| Feature | Without | With | Gain |
| --- | --- | --- | --- |
| Overflow, on *ample* | 0.419/71 | 0.368/50 | 0.051 |
| Current prices, one type | 0.385/100 | 0.353/70 | 0.032 |
| Three types, at the first month's prices | 0.385/100 | 0.290/81 | 0.095 |
| Current prices, three types | 0.290/81 | 0.266/39 | 0.024 |
| Overflow, after types and prices | 0.266/39 | 0.247/7 | 0.019 |
| 80 reserved replicas at the spot price, on *ample* | 0.419/71 | 0.393/62 | 0.026 |
| No canary in a pool at over 1.5 times the fleet's price | 0.269/45 | 0.266/39 | 0.003 |
| Learned correlation between types, against a fixed 0.25 | 0.267/39 | 0.266/39 | 0.001 |

Much of the gain of types is that the other types are cheaper in this price series, whose relative throughputs are assumed. The prototype put independence alone at about 0.035.
Learning the correlation gains almost nothing here, because the true mean is the prior. It is for fleets whose types always fail together, where the prototype lost 0.022.

### Schedules

Demand rises by a third after 600 s of steady traffic. Five seeds; unserved per million.

| Ramp | No schedule | Schedule | Cost without / with |
| --- | --- | --- | --- |
| 15 minutes | 210 to 826 | 0 | 0.406 / 0.442 |
| 5 minutes | 14,885 to 16,664 | 0 | 0.401 / 0.427 |
| 15 minutes, no spot on sale | 277 to 2,351 | 0 | 0.482 / 0.545 |
| 5 minutes, no spot on sale | 16,012 to 17,621 | 0 | 0.501 / 0.540 |

Ramps that start at time 0 also leave nothing unserved with a schedule.

## What failed

The week-long targets were met by the first version. Small fleets were not: 23 of 180 random steady worlds, with sizes from 0.125 to 8, kept retiring machines or lacked capacity.

| Fault | Cause | Fix |
| --- | --- | --- |
| A move from a large machine repeated for ever | The surplus was smaller than that machine, so scale-in retired the small successors. | Scale-in stops at a much cheaper pool, and the next move counts the surplus. |
| Moves went back and forth between sizes | One large machine was compared with one small one. | A move prices all the successors that it needs. |
| Canaries came and went | A canary changes the mean price that decides on it. | It is kept under limits 20% wider. |
| 10% of the demand unserved at `max_replicas` | Tiny spot machines took the slots that on-demand needed. A price on slots alone did not prevent it. | A launch leaves enough slots for the largest type, and a full fleet exchanges its smallest machines. |
| The budget looped | The 10% allowance applied although the floor needed the on-demand replica. | It applies only if that replica can go. |
| A spot pool above the on-demand price kept its replicas | Its risk-weighted cost beat three crowded pools. | Such a pool is fallback. |

Of 360 such worlds, 8 still retire more than three machines in the last third of 100 minutes. Of the three examined, two follow the falling hazard or end by themselves. In one, a move whose pool sells out
halfway wastes one small machine per load time. `tests/policy/test_purchasing.py` keeps 12 worlds of this kind.

A wrong guess: the small rise without new keys was first blamed on the fix of [a move loop](../bugs/controller/move-loop-in-storm.md). Allowing those moves again changed no digit.

## Later measurements

**The three bad weeks were chance.** A week has about 20 shortfalls, and the three largest make 66 to 79% of its total. One shortfall alone gave 87 of the 176.
So a single week has a standard error of about 70, and three weeks cannot show a bias. The wrong guess was that the types' correlation was at fault: most of the large shortfalls took one type in several zones or regions.

| Weeks of *pools*, no overflow | Unserved per million | Mean |
| --- | --- | --- |
| Validation seeds 0 to 2 | 146, 152, 176 | 158 |
| Validation seeds 3 to 10 | 60, 113, 68, 62, 130, 60, 85, 121 | 87 |
| Tuning split, seeds 0 to 7 | 60, 53, 73, 103, 177, 39, 83, 77 | 83 |

The mean of all 19 is 97, and `availability_target: 0.9999` asks for 100. Eight of them exceed it, as a target for the mean implies. The default was not changed.
After [the changes to scale-in](scale-in.md), the 11 validation weeks average 0.258/105, against 0.258/107.

**Several types now keep a margin.** The sizer spends 1.25 times the budget of unserved demand, because its model overstates the loss by that much. That centers a week on the target, with no margin.
One type keeps the factor, since anything else would cost more than 0.3.0. Fleets of several types have no such baseline, and use 1. That value was not tuned.

| *pools* | Before | After |
| --- | --- | --- |
| Five seeds | 0.266/41 to 53 | 0.2675/33 to 47 |
| The same with overflow | 0.248/7 to 11 | 0.2477/6 to 10 |
| 11 validation weeks | 0.258/105 (39 to 156) | 0.260/88 (44 to 143) |

Five of those weeks still exceed 100, and their mean has a standard error of 12.

**Without the new keys,** the cost was 0.0001 to 0.0002 above that of 0.3.0. The cause was the forecast's lower bound, the minimum of the last three buckets, which often exceeds the true level.
On the same two days of samples, the mean forecast was 332.194 in 0.3.0, 332.299 with that bound, and 332.194 with the minimum of the last load time, which is now the bound.
Three whole weeks had not shown this, because a week's cost varies by 0.0001 between seeds. Comparing the forecasts alone took seconds.

| Paired seeds | 0.3.0 | Now |
| --- | --- | --- |
| ample, 5 seeds | 0.41862/68.4 | 0.41862/68.7 |
| tight, 15 seeds | 0.41158/93.4 | 0.41161/94.3 |

The paired differences on *tight* are 0.00003 ± 0.00003 and 0.9 ± 0.7 (one standard error). Seeds 0 to 4 leave 90 to 96 unserved. The worst of the 15 leaves 101, against 100 for 0.3.0.

With overflow, five seeds give 0.3681/46 to 53 on *ample*, and 0.3623/33 to 40 on *tight*.

**SpotHedge over five seeds,** at the setting nearest to 100 per million:

| World | Extra replicas | SpotHedge | The risk policy |
| --- | --- | --- | --- |
| ample | 95 | 0.458/112 to 124 | 0.419/66 to 71 |
| tight | 65 | 0.427/103 to 159 | 0.412/89 to 95 |
| ample, overflow | 45 | 0.403/41 to 48 | 0.368/43 to 50 |
| tight, overflow | 0 | 0.362/157 to 165 | 0.362/32 to 46 |
| pools | 30 | 0.344/108 to 116 | 0.266/41 to 53 |
| pools, overflow | 0 | 0.324/0 to 1 | 0.248/7 to 11 |

**Release 0.4.0,** at 1bc333f4 and over five seeds: *ample* 0.4185/66 to 73, *tight* 0.4116/92 to 95, and *pools* 0.2674/30 to 40. With overflow they are 0.3680/45 to 49, 0.3624/34 to 39, and 0.2476/3 to 9.
The 11 validation weeks of *pools* average 0.2600/89. The 600 storms have 0.3726/4,832, against 0.373/4,808 in 0.3.0. Both ramps leave nothing unserved with a schedule.

**Small mixed fleets.** Counting cancelled loads too, 23 of 360 worlds retire more than three machines in their last third. Of the 15 examined, one repeats a cycle in every load time, and that is [fixed](scale-in.md).
The others shrink as the hazard falls, move once, or follow a target that changes by one replica. Loads in that third cost 0.03% of the capacity on average, and at most 0.7% after the fix.

## Live

`examples/short/machine-types.yaml`, one run on a busy shared machine: three types, a reservation, a price step, a wave and a scheduled doubling. It had 1 refusal in 3,610 requests, and kept every promise.
`python -m tests.upgrade` from 0.3.0, with a type added at its end: 6,270 of 6,270 IDs completed once, with no refusal.
The 20-minute scenario with agents' conversations and mixed capacity was not run live. Offline, with only its market events, three seeds cost 0.378 to 0.382, and 0.365 to 0.396 at a tenth of the fleet.
