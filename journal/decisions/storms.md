# Storms: overlapping reclaim waves

## Problem

The risk policy won on weeks of traces, and lost to a constant in storms: three to six waves within ten minutes, after
2 to 60 minutes of calm, while demand grows. At a mean cost of 0.41 it left about twice the unserved demand of a fixed spare count.
Its headroom was lowest before the storm, when the spare replicas were needed. It was highest for the hour after it, because every zone
that had been hit counted as young. The target was half of the best fixed count's unserved demand, and a fifth of SpotHedge's.

## What a reaction can gain

With a constant 22% of headroom, **60% of the unserved demand falls within one load time of the first notice** (96 storms). No launch
that follows a notice changes that part. So most of the protection must be ready beforehand, and a reaction can gain 40% at most,
less its own cost. Near 0.41, unserved demand halves for each 0.015 of cost, or 4.5% of headroom.

## Decision

1. **Reserve.** Headroom is at least what a storm needs, which follows from the target, the regions, their notices and the load time.
2. **Surge.** When drops are too many or too wide for the learned hazards, 60% of the reserve is launched on top, and withdrawn over 450 s.
3. **Attribution.** A drop inside a storm does not change its zone's hazard.
4. **Placement.** While the reserve exceeds what the learned hazards need, placement follows price and the size of regions.

## Result: the target of one half is missed

400 storms that tuning never used, from `experiments/placement/storms.py`. Each figure is interpolated between two settings on either side of 0.41.

| policy | unserved per million at cost 0.41 | risk over this | target |
| --- | --- | --- | --- |
| risk, `availability_target` between 0.99998 and 0.99999 | 896 | | |
| fixed spare count | 1,354 | **0.66** | 0.5, missed |
| SpotHedge | 5,153 | 0.17 | 0.2, met |

A few storms dominate each mean. Two other sets of 160 gave ratios of 0.52 and 0.87 to the fixed count. Placement by price makes the worst ones worse,
when the waves hit the cheap regions. The default target costs 0.373 and leaves 5,333 unserved. `min_headroom_share: 0.35` costs 0.442 and leaves 197.

Each idea, on the 96 tuning storms, as unserved demand per million at 0.41. The fixed count leaves 1,276, the policy without any of the four 2,668, and the whole 932.
The surge and placement act only through the reserve. Figures whose two settings do not bracket 0.41 are extrapolated, and marked with *.

| idea | added alone | added to the reserve | removed from the whole |
| --- | --- | --- | --- |
| reserve | 1,661* | | |
| attribution | 1,397* | 1,377* | 1,193* |
| surge | | 1,250* | 1,185 |
| placement | | 1,478* | 1,033* |

Other shapes, from `storm_shapes.py`, 32 seeds each. Their demand changes independently of their waves. The first design was tried on 24 other seeds of the first two.

| shape | risk | fixed | ratio |
| --- | --- | --- | --- |
| a wave every 2 minutes for 10 to 40 minutes | 1,158 | 1,638 | 0.71 |
| cascades, in which each wave causes others | 1,112 | 1,290 | 0.86 |
| 6 to 12 single zones emptied | 75 | 125 | 0.60 |
| one cloud takes a share of all its regions | 439 | 389 | **1.13** |
| independent waves | 63 | 50* | **1.26** |

The last two lose. Independent waves make each surge a false alarm, and placement does not spread over clouds beyond the floor.

The default target keeps its other results, offline:

| scenario | before: cost, unserved per million | after |
| --- | --- | --- |
| `ample`, 5 seeds | 0.419, 68 | 0.419, 69 |
| `tight`, 5 seeds | 0.412, 93 | 0.412, 90 |
| `peak`'s reclaims and stockout, 8 seeds | 0.393, 0 | 0.393, 0 |
| `ramp`, 8 seeds | 0.408, 0 | 0.415, 0 |

The prior share of drops that empty a zone went from 0.7 to 0.5, the mean of the four recordings, which leaves more room for placement by price. That thinned `ramp`'s
margin from 1.3% to 0.5%, so the prior deviation of the trend went from 5.5% to 6%.

## What failed

These were measured while tuning, on seeds 1 to 64 or 1 to 96, as unserved demand at 0.41 over that of a fixed count on the same seeds.

| attempt | ratio | why |
| --- | --- | --- |
| The released policy at a stricter target | 1.8 | See above. |
| Headroom as a quantile of a mixture of calm and storm, weighted by the posterior | 2.3 to 3.7 | The correct model for storms of exponential duration. It held 50% of headroom for ten minutes after the last wave, and its own replicas raised the loss that it predicted. Above a weight of 0.01, `peak` cost over 0.40. |
| The same, with a weight that decays with the storm's age | 1.6 to 2.0 | One storm doubled the learned rate of storms, and the headroom stayed 40 replicas higher. |
| A surge that restarts at each notice and decays in 200 s | 1.1 | It cancelled loading replicas between waves, and bought after the last one. |
| Prices raised to a power of 2 to 8 in placement | 0.93 to 0.86 | On traces with unequal prices it cost 0.003 to 0.013 more. Hence the rule in decision 4. |
| Cancelling loading surplus at all times | 1.0 | `tight` rose from 91 to 100 unserved per million. It now applies only during a surge. |
| Removing the one replica per zone | | `tight` rose from 88 to 104. |

Three signals that come before the first notice were tried on a prototype with a ratio of 0.70:

| the surge also starts at | ratio |
| --- | --- |
| a refused launch in a zone that is not full | 0.61 |
| 2.5% of growth in the forecast | 0.56 |
| any stockout, seen within 20 s, as by launching and cancelling probes | 0.45 |

**All three were left out.** They gain only because the generator starts a stockout, and growth, at about the time of the waves. In it the regions that
stock out are unrelated to those that are hit, and the public traces show no such warning across regions. On real clouds a probe is billed for a minute.
Avoiding the geography of recent waves, and an extra preference for long notices, gained 3% each, which is within the noise.

## What is assumed

Storms are too rare to learn their shape. A wave per region every 20 minutes, a duration of 10 minutes and one storm in 55 hours are assumptions,
and only the last is updated. That figure was chosen to keep `peak`, which is a mild storm of 25 minutes, below its cost limit at the default
target. So the default is little better in a storm than before. The gain comes with a stricter target, or with `min_headroom_share`.

## Losses that only a live run shows

| loss | cause | now |
| --- | --- | --- |
| Survivors at 60% speed started no launch | A replica counted as one or as none. | What slow replicas lack is added to the demand. They are retired first, and only as surplus. |
| Replicas were retired in the middle of a wave | The headroom for an unknown trend expires after 3 minutes, wave or not. | No ready replica is surplus within 45 s of a preemption, unless it has been for a load time. On `ample` and `tight` that changes the cost by under 0.0002. |
| The forecast ran 15% over in a shortage | See [the demand estimate](demand-estimate.md#a-shortage). | |
| A zone's only replica was launched and cancelled 52 times in 7 s | Scale-in did not know that it measures the zone. | It is never surplus. |

## Live runs

One storm ran at full fleet and a twentieth of the streams, with an earlier tuning. **Both runs were invalid**, because their hosts were overloaded (generator lag of 75 ms and 252 ms),
and both violated `fast_refusal` and `smooth_streams`. They show the controller's side only.

| setting | cost: live, offline | capacity short, per million | refused with room | bad per million | served cost |
| --- | --- | --- | --- | --- | --- |
| default | 0.355, 0.348 | 1,341 | 0 | 5,246 | 0.359 |
| 35% of headroom, and flex | 0.414, 0.405 | 0 | 0 | 17,085, all late | 0.335 |

The flex run was repeated at 68fdeb4 on eight machines, and was valid. Standard requests had 1.8 bad per million and none refused, at a cost of 0.415 and a served
cost of 0.335. Of 844,456 flex requests, 305,430 were refused and 100,748 evicted. **It broke both timing promises.**

| Violation | Cause |
| --- | --- |
| 59 refusals took up to 286 ms | Most likely flex streams evicted while their first output waited for the ledger's claim: the one router whose log was read had no late rejection, and 851 evictions at 0.2 to 0.3 s. Such a stream now gets its output and an error event. The run was not repeated. |
| One request waited 1.73 s, and 22.7% of the streams had a long gap | Not traced. A replica host was 97% busy. |

In a shortage of a quarter at 12% of the fleet, also invalid, the forecast with the slow replicas' missing capacity peaked 8% above the demand.

### On one 32-core machine

One machine pools its cores: a full fleet at `--stream-scale 0.05` keeps about 18 to 20 busy, and 22 with flex. These runs were valid, held every promise,
and refused nothing with room. Flex arrived at 35% of the standard rate. Seeds 1001 and 1002 predate the second design below, and their offline costs are the first design's.

| seed | setting | cost: live, offline | capacity short, per million | bad per million | bad over short (target 1.3) | served cost |
| --- | --- | --- | --- | --- | --- | --- |
| 1001, the first 1,200 of 1,620 s | default | 0.357, 0.354 | 334 | 1,099 | **3.3** | 0.361 |
| 1002 | default | 0.352, 0.343 | 1,079 | 2,556 | **2.4** | 0.356 |
| 1003 | default | 0.391, 0.385 | 6,416 | 10,187 | **1.6** | 0.398 |
| 1002 | 35% of headroom, and flex | 0.411, 0.402 | 0 | 0 | | 0.342 |

Two more flex runs had less than the whole machine. Both were valid, and **both broke the timing promises**, in episodes:

| seed | commit | cores | bad per million | cost | served cost (target 0.37) | long gaps | late refusals |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1001 | 317b69d | 27, of which other work shared 5 | 10.9 | 0.426 | 0.362 | 8.4%; about 0.2% in most minutes before 1,200 s | 878, all after 1,200 s |
| 1003 | eaafafb | 22 | 0 | 0.467 | **0.398** | 1.27%; about 0.2% in most minutes | 32, in two bursts of under a second |

In 1001 the episode coincided with tests and real engines on the shared cores. In 1003 one burst came with the first wave's launches, and the other was not traced.
Its served cost misses although 43% of flex requests were refused, so more flex would gain little: the bill includes 277 machines' load times.

- **Shallow shortages miss the ratio.** In 1002 the fleet was 1.2% short for 140 s, and routers refused 2.9%. No answer was late then, so shedding could
  probably start later. 867 refused requests were admitted as retries after their TTFT target, and took capacity from others.
  Both were [tried afterwards on a fixed fleet](admission.md#shallow-shortages), and such retries are now refused first.
- **107 answers ended late when replicas slowed down** in 1002, with 10% spare. The likely cause, since fixed, was a move that chose another slow replica and was abandoned.
- **Flex and TTFT.** The standard p99 was 0.403 s with flex and 0.457 s in the default run, which has a shortage. In the calm first 300 s, the mean of the
  windows' p99 was 0.428 s against 0.387 s: **10.5% more**, where 10% is allowed. The proper control, 35% of headroom without flex, was not run.

## Second design: no gain on these storms, and no shape is lost

Three changes, tuned on seeds 1 to 400 and on other seeds of the two shapes that lost:

1. **Clouds.** Placement counts a quarter of the replicas in a cloud's other regions as exposed to the same wave. Its weight was tuned again.
2. **Confidence.** The surge is scaled by the share of past suspicions that were confirmed, or by the storm's probability if that is higher.
3. **Early suspicion.** A storm is suspected at 3.5 times its probability after a long calm, and only at a drop. The old constant, 0.005, was 11.5 times
   with 12 regions. With few regions and frequent storms, a calm alone would exceed it for ever, and no surge would start again.

Unserved per million at 0.41, on 600 fresh seeds (5001 to 5600) and 128 seeds of each shape. * is extrapolated.

| storms | fixed | first design | second | second over fixed | without one idea |
| --- | --- | --- | --- | --- | --- |
| generated | 1,032 | 729 | 711 | **0.69** | clouds 758*, confidence 714, early suspicion 741 |
| one cloud | 382 | 489 | 359 | 0.94 | clouds 529* |
| independent waves | 69 | 66* | 43 | 0.62 | confidence 49* |
| long | 2,104 | 1,602 | 1,635* | 0.78 | |
| cascades | 2,086 | 1,724 | 1,727 | 0.83 | |
| single zones | 358 | 140 | 165 | 0.46 | |

Single zones got worse. Removing the clouds keeps the new weight, which overstates their gain. SpotHedge leaves 4,314, a ratio of 0.16.
At the default target, `peak`'s offline cost fell from 0.393 to 0.390 (16 seeds). `ample` has 0.4185 and 70, `tight` 0.412 and 91, and `ramp` 0.414 and 0.

**A bound.** A reaction that costs nothing, and ends every shortage one load time after the first wave, leaves 490, or **0.47** of the fixed count
(`storms.py --cases bound`). With this reserve and placement, one half therefore needs nearly perfect foresight from the first notice, or a warning before it.

Everything else was flat. Each row is the first design with one change, on the tuning seeds, where it leaves 799. Costs were converted at 0.014 per halving.

| change | unserved at 0.41 |
| --- | --- |
| Trends detected at 2 standard errors, which the fixed count would share | 766 |
| No preference for locality | 770 |
| No early replacement | 774 |
| No on-demand for the reserve, which probably gains only because generated stockouts end with the storm | 781 |
| No learning of the rate of storms | 787 |
| Correlation within a geography | 791 |
| No moves | 794 |
| A stronger preference for long notices | 803 |
| A smaller surge that is held longer; a larger and shorter one | 809; 821 |
| A cubic cost of concentration | 810 |
