# Measuring demand

## Problem

The policy needs the streams that clients would hold if nothing were refused. Routers see attempts, of which most can
be blind retries, and open streams, which capacity limits. The forecast extrapolates 6 minutes ahead, so a drift of 2%
in 20 s becomes growth of over 20% and buys machines.

## Attempts

1. **Open streams, plus unadmitted first attempts times a moving mean of the duration.** Exact when nothing is
   refused. But streams that wait for the ledger or on a dead link are open without using a replica. In a short run
   with a partition and a 12 s ledger outage, a flat demand of 13 replicas was estimated at 31, and 33 machines were
   launched.
2. **First attempts times the median duration, sampled from 15 s after traffic starts.** An outage shorter than half
   of the median's window has no effect. But with answers of up to 35 s, open streams are still rising at 15 s, and the
   median trails them. At a constant 25,000 requests/s the estimate went from 495 to 507 replicas between 30 s and
   47 s, the forecast reached 621, and 200 machines were bought.
3. **The same, sampled only after the admitted rate was steady for 3.5 durations (chosen).** On synthetic traffic with
   log-normal durations and 2% rate noise, the first estimate comes after about 37 s with a mean error under 1%, and a
   ramp is forecast within 90 s. Over 20 seeds of flat traffic, the forecast's peak was 1.02 times the demand at the
   median and 1.17 at worst. With the true duration in place of the median it was 1.01 and 1.15, so what remained was the
   forecaster's response to rate noise.

The price is that a real change in answer length takes 90 s to move the median. The duration is measured at the router,
so it includes the ledger's commit and slow readers, a few percent more than the replicas' own.

## Silent routers

Keeping a silent router's last window counts its clients twice if they move to other routers; dropping it scales in
during a partition. So the last window only keeps the total from falling. The first version held the previous
estimate, which by then included the 3 s in which the dead router still counted and its clients had moved: with two
routers it stayed 15% high for two minutes. It now holds the estimate from the time of the router's last report.

## Routers that resume

In a run with 12 routers and a flat demand of 492 replicas, one router was paused for 20 s. Within 15 s of its
resumption the forecast was 751 replicas, and about 300 machines were launched. The router reads the requests that
queued during the pause and reports them as current. The gap had also reset its window, so about 10 s of IDs that no
other router had seen were divided by 1 s. A restarted router had a related error: its short window was added to
windows that still held its clients.

A gap of more than 2 s between reports, or a report that spans more than 2 s, now starts a recovery. The router counts
as silent for 15 s, until the burst has left its window, and its IDs still mark retries elsewhere. A supervisor delays
its report while a worker is stalled, so that this is a gap too. After 60 s of repeated gaps the router counts again,
so that demand cannot freeze. The price is that growth at a recovering router is seen up to 15 s late. Dropping
outlying reports was not tried, because it would also drop real periodic bursts.

Peak forecast over true demand in `tests/controller/test_demand_faults.py` (1,250 requests/s, 12 routers), as the
median of 4 seeds before and 8 after:

| Fault | Before | After |
| --- | --- | --- |
| None | 1.005 | 1.001 |
| 1 router paused for 20 s | 1.465 | 1.001 |
| 4 routers paused for 6 s | 1.372 | 1.001 |
| 3 routers killed for 15 s | 1.158 | 1.002 |
| 3 routers partitioned from the controller for 40 s | 1.005 | 1.001 |
| Controller paused for 20 s | 1.004 | 1.001 |
| Ledger outage of 15 s | 1.012 | 1.001 |
| 70% of attempts refused for 60 s | 1.004 | 1.001 |

The worst seed reached 1.059 with any of these faults and with none. The table was measured with a gap threshold of
3 s, at which a 2 s pause of all routers still gave 1.28; that is why the threshold is 2 s.

## A saturated fleet

In two live `overload` runs with a flat demand of 495 replicas, the forecast rose to 560 during the shortage, and the policy bought
on-demand machines for it. Routers fill replicas to 1.06 times their rated streams, and the streams share the engine, so the mean duration
rose from 8.12 s to 8.5 s. The median followed over three minutes, which the forecast took for a trend. The table above missed this, because its
refusals leave the duration unchanged.

Each sample is now divided by the ready replicas' mean utilization, from the agents' reports, where that exceeds 1. A fleet
below its rated streams is unaffected. Two options were rejected on paper. Taking no samples during refusals never ends a shortage that longer
answers caused. Correcting each replica by itself would also lower the estimate in normal operation.

The clients' histories, replayed through the estimator and the forecaster with 16 different samples of IDs, give this mean forecast from 300 to 540 s:

| Run | True demand | Before: mean (range) | After |
| --- | --- | --- | --- |
| Full fleet, 32 cores | 495 | 571 (545 to 609) | 502 (496 to 508) |
| Full fleet, 24 cores | 495 | 569 (543 to 630) | 505 (495 to 545) |
| 16% of the fleet | 79 | 92 (84 to 103) | 82 (78 to 94) |

The correction is 1.5% too large, since the time to the first token does not grow. That is less than the router's own overhead in the duration.

One live pair at 16% of the fleet, in which every promise held, does not separate the gain from noise:

| | Cost | Bad per million | On-demand launches, of which after 220 s | Cancelled while loading | Forecast at 300 s, 480 s |
| --- | --- | --- | --- | --- | --- |
| Before | 0.771 | 108,113 | 77, 16 | 38 | 85, 95 |
| After | 0.701 | 107,884 | 60, 16 | 31 | 77, 91 |

**The forecast still rose in that run**, later. The likely cause is the sample of IDs: at 200 requests/s with four retries, the estimate's noise
is 7%, against 3% at 1,250 requests/s. With every ID sampled, the replay gives 80. Sampling more IDs at low rates is left open.

An earlier pair shared ten cores with each other, with offline simulations and with a third cluster, which was a mistake. Both runs were invalid, with
generators 3 s behind, and both violated `explicit_error` (client timeouts), `fast_refusal` and `smooth_streams`. They cost 0.740 before and **0.874 after**,
where the forecast reached 101 and 110 during the stalls. That was not traced; the correction can only lower a sample.

## A shortage

In live storms the forecast still ran up to 15% above the demand that came. Three things look like growth then, and a trend is extrapolated about four times.

- **Sampling noise.** With 30% of attempts refused at 1,250 requests/s, the share of first attempts has 3% of noise, against under 1% before. The
  forecaster estimated noise from a median over 24 minutes, and took the new noise for a trend. The estimator now passes its standard error along.
  In 8 simulated shortages of 240 s, the worst forecast fell from 1.21 times the demand to 1.002.
- **Slow replicas** lengthen streams. The duration is now also divided by their slowdown, since the policy buys their missing capacity separately.
- **Any other drift in the duration.** The history is rescaled whenever the duration changes, so only the request rate has a trend. A drift of 5% in 100 s is
  followed and not extrapolated. The forecast of a true ramp moved by under 0.5%.

Correcting each replica for its own utilization was tried after all, and was wrong as predicted: six full survivors beside idle replacements lowered the
demand by a third, and two of them were drained.

## Cached prompts

Prefill demand is the offered prompt tokens that a warm cache misses. The cached share comes from the engines' usage, as the 90th percentile of 10 s samples over
1.5 load times. A mean would rise with each wave and buy machines that arrive after the caches are warm. The price is that a lasting fall is followed only after
most of that time. Counting what an infinite cache would miss was rejected, because it never notices caches that are too small.

Two allowances scale with the cached share, so traffic without reuse is sized as before. Utilization is planned at 67% for 89% cached, where a prototype collapsed.
The routing simulator later ran clean at 70%, and reached 95% on the survivors of a sudden 20% loss from 42%. Headroom grows by up to 30% for such losses. Neither
figure was tuned on a real engine.

One live run at a tenth of the fleet had autoscaling, conversations that grow fivefold in 300 s, and `peak`'s waves. It was invalid, with generators 58 ms behind, had 2,710 bad requests
per million, and violated `fast_refusal` and `smooth_streams`. New users miss the cache, so the ramp really needed more prefill, yet 55 replicas carried the full load at about 77% utilization.
The forecast peaked at 95 replicas and took until 1,170 s to come down to 54. The run ended with 64 ready, and **cost 0.97**, because spot ran out and on-demand was bought. That run used the upper quartile, which trails a rising share, and the forecast then held its peak for a load time. Now the percentile is higher and a warming cache lowers
the forecast at once. **Those two changes have not run live**, and the smallest fixed fleet that meets the target was not measured.

### New conversations are not growth

The same scenario at a twentieth of the fleet, with the routers' reports recorded and replayed through the estimator, showed four causes. Lasting demand is 26 replicas.

| Cause | Change | Forecast in replay |
| --- | --- | --- |
| In a ramp, many conversations have had no second turn. The share was 0.65 at 90 s and 0.78 at 300 s, for a steady 0.89. | Fit share = steady share times the warm part of the request rate, and size for one load time ahead. The fit gave 0.88 to 0.94 from 100 s on. Cold work keeps replicas and launches none. | At 360 s: from 53 to 30 |
| When prefill overtook streams, the history was not rescaled, so the step counted as a trend of 20%. | Rescale across that change. | With the next row |
| Spills in a long shortage lowered the share, and the reserve for spills was added on top of them. | A recent fall first draws on the reserve. | At 580 s: from 53 to 36 |
| A new leader lacked that recent peak, and forecast 42. | It is in the stored state. | 34 without a change of leader |

A step in the share was at first extrapolated too, from 0.9 to 0.96. A fit whose steady share exceeds 1 is now rejected.

| Live run, before placement by load | Cores | Valid | Cost | Bad per million | Mean replicas in the last 120 s |
| --- | --- | --- | --- | --- | --- |
| Before | 6 | No | 0.894 | 78,102 | 31 |
| First change | 8 | No | 0.910 | 32,350 | 40 |
| First three | 10 | Yes | 0.621 | 15,742, and 24 in the last 300 s | 41, and 33 ready at the end |

All three violated `fast_refusal` and `smooth_streams`; the last had 384 late refusals, 302 late admissions and 24% long gaps. Their CPUs differ, so **the bad requests
do not compare**. The first change alone only delayed the purchase. The ramp is shorter than a load time and outgrows the first fleet at 240 s. The old forecast's
early purchase ended that shortage at 650 s, and **the new one ends it at 840 s**. A larger `initial_replicas` should avoid it, but was not run.

**Settling within 10% is not shown.** Half of the 68 replicas at a tenth of the fleet is 34, and the last run was still shedding what the new leader had bought.
Its forecast was 26 or 27 from 1,240 s. The fourth change has not run live, and the smallest fixed fleet at this scale was not measured.
