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
