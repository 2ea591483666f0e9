# The risk policy

## Problem

SpotHedge keeps a fixed number of spare replicas and treats zones alike. On public traces a zone's drop rate falls from 2.5 an hour
just after a recovery to 0.03 after 17 hours, so a fixed number is usually too high or too low. A prototype with a perfect forecast,
a day of warm-up and no API limits reached 100 unserved per million at cost 0.421 (ample) and 0.420 (tight). The targets were
at most 100 at 0.42 and 0.43, with 5 and 2.5 times less unserved demand than the best SpotHedge at equal cost.

| version | ample: cost, unserved per million | tight |
| --- | --- | --- |
| first: age, zone factor, correlation, early replacement | 0.425, 123 | 0.423, 52 |
| sibling context, a sharper tilt, weaker priors, less hysteresis | 0.424, 69 | 0.418, 66 |
| constant probability of a shortfall, normalized odds, more moves | 0.423, 59 | 0.416, 67 |
| final, with `MODEL_PESSIMISM` 1.25 (5 seeds) | 0.419, 68 | 0.412, 92 |

## Method, and what it does not show

`experiments/placement/worlds.py` cuts each trace at 60%. Constants were tuned on weeks generated from the first part. Two things leak:
the priors were read from the whole of the available traces, and **`MODEL_PESSIMISM` was chosen by looking at the two target
scenarios**. With 1.0, 16 tuning weeks averaged 81 unserved per million and ample cost 0.423; with 1.3 they averaged 109. So 1.25
centers the average on the target and leaves no margin: validation weeks average 109 (ample) and 92 (tight), and 8 of 20 exceed 100.
An operator who needs the target in most weeks should ask for 0.99995.

A week has only a handful of shortfalls, and generated weeks reuse the same recordings. Differences below about 0.002 are noise.

## Each idea

`experiments/placement/ablation.py` on 16 tuning weeks of ample, half of them with unequal prices. Figures are the change in cost at
100 unserved per million, in thousandths. The whole policy costs 0.4006. The plain one costs 0.4282: fixed headroom, the emptiest zone,
no trend, replacement at each notice, and on-demand only for refusals.

| idea | added alone to plain | removed from the whole |
| --- | --- | --- |
| headroom from the loss distribution | -17.1 | +17.8 |
| placement by price and risk, with moves | -7.8 | +8.2 |
| early replacement during a drop | -1.8 | +0.5 |
| demand trend | +0.1 | +0.2 |
| correlation within a region | | +2.6 |
| factor per zone | | +1.7 |
| moves | | +1.4 |
| constant probability, instead of a budget per moment | | +0.6 |
| preference for locality | | +0.3 |
| fleet-wide factor | | 0.0 |
| sibling context | | -0.1 |
| one replica in every zone | | -0.3 |
| age | | -1.0 |

- **Age was the wrong guess.** It is the strongest predictor in the traces, and gained 8 to 10 in the prototype. Here the policy
  without it, recalibrated, costs the same on tuning weeks (0.4003), 5 less on ample itself and 4.5 more on tight, where it misses the
  target with 169 unserved. It stays because of tight. The cause is not known; one guess is that placement trusts old zones too much,
  and makes their rare drops large. Tempering age in placement alone is the next thing to try.
- Sibling context looked strong in the data: old zones drop 2.3 times as often as age predicts when all siblings are down, and
  0.8 times when none is. The zone factor explains most of that. It stays, with the replica in every zone, because earlier
  runs on 8 weeks gave them 0 to 1 and 2 to 3. Neither gain is established.
- Early replacement gained 4.9 when first measured on 8 weeks, and 0.5 in the final policy.
- Without correlation the frontier is only a little worse, but the target loses its meaning: 357 unserved for a target of 100.
- The trend is worth nothing on daily traffic, which moves about 1% in a load time. It is there for ramps (`demand-forecast.md`).
- The fleet-wide factor does nothing on traces with independent offsets. In a run of seven waves in 25 minutes it raised the
  lowest ratio of ready to needed replicas from 0.993-1.013 to 1.012-1.033 over 6 seeds, for 0.006 of cost.

## What failed

| attempt | result |
| --- | --- |
| An error budget: take more risk after a good spell and less after a shortfall (`error_budget.py`) | +2.8 and +4.1 in two runs, and 5 of 16 weeks missed the target with or without it. Shortfalls are too rare for feedback, and uneven headroom costs more. |
| Moving replicas while others load | Retirements rose from 7,300 to 23,900 a week; +3.2. |
| Tilt 4, 6, 9, 12 | +8.7, 0, -4.9, -4.2. The saddlepoint value, about 7, is not sharp enough. |
| Raw odds as a price multiplier | Odds swamped prices: a cloud 27% cheaper got no more replicas. They are now scaled to add up to the headroom. |
| Weighing siblings 0.3 or 2.5 times in placement | +0.6, +1.4. |
| Scale-in delay of 0, 60, 180 s | 0, 0, +0.6. It is 30 s, so that a flickering prediction does not cancel loading replicas. |
| Extrapolating from two losses a millisecond apart | Two killed replicas caused nine launches on a live cluster. A rate now needs 3 s of notices. |

## Overspending after a total stockout

The offline simulator answers every launch within the pass, so it showed neither of these.

- **Cancellations for launches that were then refused.** In a live `overload` run, a few spot probes succeeded and the policy
  planned over 400 spot launches. The next pass counted them as capacity and cancelled 187 loading on-demand machines; 30 spot
  machines came. Nothing that is loading is now cancelled while a counted launch is unanswered. **That saved almost nothing:** the
  cost went from 0.625 to 0.620 and 0.622 in two runs. They cancelled 79 and 152 machines against 227 in all, but the second did so
  later, and wasted more machine time. That run is traced below.
- **The floor is bought twice.** A live `floor` run had 163 on-demand machines, where three clouds need 123. That is kept on purpose:
  see [the floor's entry](replica-floor.md#the-first-cloud-to-reopen-keeps-a-whole-floor).

### Cancelling, then buying again

The leader's log of the second `overload` run, in which true demand was flat at 495 replicas:

| time | forecast, headroom | what happened |
| --- | --- | --- |
| 180 s | 505, 185 | The markets reopened. Most spot zones had refused a probe seconds before, so about 270 on-demand machines were bought. |
| 237 to 250 s | 502, up to 352 | The next probes found 74 spot machines. The headroom was computed with hundreds of unanswered launches in a few zones. |
| 279 to 290 s | 503, 125 | That peak left the 30 s scale-in delay. 125 were cancelled: 74 for the spot, the rest for the lower headroom. |
| 312 to 384 s | 507 to 545, 118 | 38 were bought again. The forecast went on to 560. |

The cancellations looked like the defect, and were right. **The purchase was wrong, because the demand estimate was**:
[saturated replicas lengthen streams](demand-estimate.md#a-saturated-fleet). The policy is unchanged.

Also tried: keeping passes with unanswered launches out of the scale-in delay, to cancel 30 s sooner. On paper that saves 0.008 of
this run's 0.622. With the real controller in simulated time at 500 replicas, the bill changed by under 0.01% in three seeds, so it was dropped.

## The first launch of a wave

In `peak` at full fleet, three waves' first launches came 3 to 5 s after their first notices. The suspect was the interval between
passes. That run's logs are gone, so the evidence is from others.

- **The controller adds no delay.** In three live `peak` runs at 16% of the fleet and two `overload` runs at full fleet, each of 463 notices reached
  a pass within 0.14 s. Where that pass launched (85 times), the market had a launch call within 0.16 s of the notice. A `floor` run had
  one such call after 13 s, which was not traced; most of its notices came while every market refused.
- **The policy buys nothing when nothing is missing.** The fleet may exceed its target by 0.3%, and by whatever the target fell in the last 30 s.
  Offline at full fleet, with a pass every second and `peak`'s reclaims and stockout, 26 of 30 waves in five seeds got a launch in the pass of the first
  notice. In the other four, 567 to 570 replicas were left for targets of 567 to 569, and the launch came 4 s later, about one interval between notices.
  In ten seeds, none of the 1,149 passes that saw a preemption and launched nothing was below its target.
- The live run in question also had a forecast that had risen to 617 and was falling, which would explain three such waves instead of one.

| ten seeds, offline | cost | unserved per million | lowest ready over needed |
| --- | --- | --- | --- |
| launch what the target lacks (kept) | 0.3932 | 0 | 1.016 |
| also launch for a notice that the surplus covers | 0.3935 | 0.09 | 1.013 |

The second moves `replacement_launch_s` and nothing that a client sees, so it was rejected.

## Cold start

A zone that has capacity at first contact is treated as 4 hours old, which gives the traces' mean rate. Treating it as new would predict
eight times that. The share of drops that empty a zone is 1.0, 0.48, 0.39 and 0.27 in the four recordings, so its prior is weak.
Offline, 25 minutes at 500 replicas through seven partial waves cost 0.393 with nothing unserved, and a ramp of a third in 15 minutes 0.407.

## Rollouts without successors, and churn

- An outdated replica was retired while the ready count exceeded the size below which on-demand is bought. That is less than the target, so a rollout during a pause or
  a stockout shrank the fleet. It is now retired only above the target, and never during a pause. On-demand stands in for a successor that spot refuses.
- With all spot reclaimed every 45 s, a floor of 2 was bought again each time. A zone that loses all its ready replicas three times, each within a load time plus
  5 minutes, is now closed for that long, doubling up to 8 times. In 19 such waves, launches fell from 41 to 21, and the time below the floor from 266 s to 83 s. `tight` is unchanged.
  Counting only zones with no replica at all failed, because successors were launched there between two notices.

Storms have [their own entry](storms.md). The figures above and below predate it.

## Results before the storm reserve

Both scenarios run for 7 days on 29 zones in 12 regions, with daily demand between 170 and 500 replicas, a 360 s load, spot
at a third of the on-demand price, and no warm-up. Spot capacity averages 2.2 times peak demand in *ample* and 1.2 times in *tight*.
Zones replay the first halves of the traces published with SkyServe (Mao et al., EuroSys 2025), which are not in this
repository. Those were probed with 1 to 16 machines, so scaled up most drops empty a zone. That is harsher than partial reclaims.

| default settings | relative cost | unserved per million | best SpotHedge variant at that cost | clairvoyant bound on cost |
| --- | --- | --- | --- | --- |
| ample, 5 seeds | 0.419 | 68 (65 to 73) | 551, or 8.1 times more | 0.333 |
| tight, 5 seeds | 0.412 | 93 (89 to 100) | 283, or 3.0 times more | 0.335 |
| ample, 10 validation weeks | 0.379 | 109 (57 to 186) | 853 | |
| tight, 10 validation weeks | 0.381 | 92 (41 to 164) | 660 | |

Seeds replay the same traces, so they understate the variation. Validation weeks replay the last 40% of each trace, which tuning
did not use, with other offsets and with capacities, prices and traffic changed by up to 20%. SpotHedge ignores prices, which widens
its gap there. `experiments/placement/spothedge_variants.py` prints these figures, and `spotmesh what-if` draws the plots.

| `availability_target` | ample: cost, unserved per million | tight |
| --- | --- | --- |
| 0.99 | 0.343, 10,947 | 0.341, 9,936 |
| 0.999 | 0.381, 1,021 | 0.371, 1,491 |
| 0.9999 | 0.419, 63 | 0.412, 87 |
| 0.99999 | 0.464, 0.1 | 0.457, 5.5 |

The plots of cost against unserved demand for [ample](frontier-ample.png) and [tight](frontier-tight.png) were drawn with release 0.3.0.
