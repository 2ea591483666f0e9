# SpotHedge as a fair baseline

## Problem

A gain over a badly tuned baseline means nothing. The published rules have no notices, no forecast and no rate limits, and exclude a
failed zone until fewer than two remain.

Ours shares the risk policy's forecast, floor and backoff, and reacts to notices. It was also changed in its own favor: the first version
bought on-demand for every replica that growth in demand had just launched on spot, and for the whole first fleet. Now fallback covers
only what should be ready already, or was refused.

## Variants

Unserved per million at the risk policy's cost (0.419 on ample, 0.412 on tight), one seed, from `experiments/placement/spothedge_variants.py`.
The risk policy had 71 and 97 in those runs.

| exclusion after a failure | emptiest zone: ample, tight | random zone: ample, tight |
| --- | --- | --- |
| backoff only | 556, 357 | 838, 308 |
| 3 minutes | **542**, 353 | 846, 306 |
| 30 minutes | 570, 323 | 849, 311 |
| 2 hours | 582, **285** | 917, 306 |
| until fewer than two zones remain | 1,045, 313 | 1,161, 305 |

The default is the emptiest zone with 2 hours: the best on tight, better than 3 minutes on both validation sets, and within 8% of the best on ample.
Reported ratios use the best variant for each scenario. No variant looks at prices.

The baselines used to retire ready replicas when a launch of the same pass kept them from cancelling loading ones. Without that
defect, SpotHedge's default had 143 unserved per million on one seed of tight, instead of 159, at the same cost. One variant per row
was then measured again (3 minutes for ample, 2 hours otherwise): 555 became 551 on ample, and 296 became 283 on tight, so the
ratios fell from 8.2 and 3.2 to 8.1 and 3.0. The tables here precede that fix. The plots in `docs/concepts/placement.md` were
redrawn after it, and a second measurement gave the same two ratios.

## The paper's setting

Three replicas, one extra, no notices, a 120 s load, prices 1 and 3, ten windows of a day (`experiments/placement/paper_setting.py`).
Cells are the share of time with three ready, in percent, and the cost. "Artifact" is the authors' simulator, as measured for the prototype.

| trace | SpotHedge: artifact | ours, paper's rules | 360 s load: artifact | ours | even spread: artifact | ours | risk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| AWS1 | 99.29 / .514 | 98.94 / .573 | 98.25 / .526 | 97.00 / .594 | 30.35 / .194 | 1.27 / .111 | 99.99 / 1.161 |
| AWS2 | 97.57 / .573 | 99.09 / .513 | 93.98 / .609 | 97.28 / .532 | 38.22 / .207 | 33.96 / .198 | 99.24 / .718 |
| AWS3 | 99.74 / .456 | 99.83 / .450 | 99.36 / .462 | 99.57 / .456 | 39.51 / .239 | 78.86 / .293 | 99.90 / .562 |
| GCP1 | 99.83 / .462 | 99.86 / .460 | 99.55 / .466 | 99.58 / .465 | 40.60 / .251 | 0.00 / .110 | 99.86 / .660 |

SpotHedge agrees within 0.1 points and 0.006 on AWS3 and GCP1. The differences elsewhere:

- **We have only the first half of each trace**, and other windows. AWS1's zones are up 16%, 25% and 83% of that half, against 40% to 79% of
  the whole, so ours is worse. AWS2's are up 90%, 50% and 50%, against about 60% each, so ours is better. The artifact itself moves from
  97.57 / .573 to 98.44 / .535 on AWS2 when it takes 200 windows instead of 10. This explanation fits, but cannot be tested without the second halves.
- Ours learns of a refusal within a second, and the artifact 30 s later. That makes ours slightly better everywhere.
- Even spread with three replicas depends entirely on which three zones get a quota. Ours takes the last three by name: AWS3's best
  zones, and in GCP1 one that is always empty.

The risk policy is no bargain at this size. It is asked for 99.99% of demand, which one or two usable zones cannot give, so it adds
on-demand replicas as spares, and on AWS1 ends up costing more than on-demand alone. It has no rule for giving up spot altogether.
With 29 zones it wins at small sizes too: on three days of ample at 2% scale (6 replicas on average) it had 60 unserved at 0.513, and
SpotHedge 103 at 0.541; at 10% scale, 39 at 0.445 against 251 at 0.453.

## How published systems decide

The SkyServe and Karpenter rows come from their code, and the others from abstracts or documentation.

| system | placement | spare capacity | fallback |
| --- | --- | --- | --- |
| SpotHedge, in SkyServe | avoids zones that failed; treats the rest alike | a fixed number | on-demand for all spot that is not ready |
| Tributary | predicted preemption probability over partly independent pools | sized for a latency objective | |
| SpotWeb, ExoSphere | a portfolio that trades cost against risk | | |
| Snape | | from predicted evictions | a learned share of on-demand |
| SpotServe | repartitions the model over the surviving GPUs | | migrates during the notice |
| EC2 Fleet | the deepest pools, then the cheapest | early replacement on a risk signal | |
| Karpenter | skips a refused offering for 3 minutes | | |
