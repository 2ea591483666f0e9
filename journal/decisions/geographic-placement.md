# Placement by geography

## Problem

In [the third full-scale run](../bugs/routing/full-scale-run-3.md), us-east had 21 to 28% of the replicas for 35% of the traffic, and Asia 22 to 27% for 15%.
Up to a third of us-east's conversations crossed the Pacific. The first fleet followed the number of zones, and the later price premium was under 1%.

## Decision

A geography's price premium is a weight, times its mean round trip as a share of the budget, times its excess share of the fleet. The weight is 0.5 plus 20 times the cached share.
The premium changes with each launch of a pass. It is bounded by 9%, so premium and discount together stay below the 20% that a move needs, and no warm cache is lost for distance alone.

**The first fleet still ignores the traffic, so a short run is placed almost as before.** The preference acts as replicas are replaced.

## Options

`experiments/placement/timeline.py`, one to three seeds. "Borrowed" is the share of the traffic that equal load sends to another geography, on average over the run.
The storms are 40 generated ones without caches, paired with the earlier code, which left 4,749 unserved per million. Errors are one standard error.

| First fleet | Later weight | First fleet in us-east, Asia | *agents*: cost, least ready, borrowed | *peak* | Storms: more unserved |
| --- | --- | --- | --- | --- | --- |
| By risk (before) | 0.5 | 170, 132 | 0.4139, 554, 9.4% | 0.3960, 516, 11.1% | |
| By router workers, bound of 20% | 20 | 194, 108 | 0.4136, 552, 5.1% | 0.3979, 508, 6.3% | |
| By router workers | 20 | 192, 112 | 0.4138, 551, 5.6% | 0.3972, 511, 7.4% | |
| By router workers | By cached share | 192, 112 | 0.4138, 551, 5.6% | 0.3966, 515, 8.3% | 488 ± 144 |
| The same at a quarter of the weight | By cached share | 182, 120 | 0.4149, 553, 7.2% | | 357 ± 125 |
| Only its 4% reserve for caches | By cached share | 183, 126 | 0.4140, 553, 7.3% | 0.3969, 514, 9.7% | 326 ± 98 |
| **By risk** | **By cached share** | 170, 132 | 0.4135, 554, 9.2% | 0.3960, 516, 11.1% | |

**A weight of 20 for all traffic failed on the weeks.** On seed 0, *ample* went from 0.4184 and 67 unserved per million to 0.4192 and 77, *tight* from 0.4116/96 to 0.4125/83, and *pools* from 0.2675/40 to 0.2689/34.
A validation week went from 0.3569/110 to 0.3592/104. Those weeks have no caches, and their requests have about a second to spare, so they would have paid for nothing.

**A first fleet by router workers failed on the storms,** after it had passed the weeks. Their waves favor the geography with the most traffic, and come within the first hour.
The wrong guess was that scale-in would undo the concentration once the traffic showed no caches. It did not, even when only the reserve was concentrated.

## What the preference costs and gains

The offline simulator has no caches, so its published figures never exercise the high weight. The runs with a weight of 20 stand in for traffic with caches:

- It costs 0.001 to 0.002 of the on-demand price. It probably also leaves a tenth more unserved in a storm that hits the busiest geography.
- The borrowed share falls from 12% to 5% on the validation week, and from 16% to between 10 and 14% on the three base weeks, where risk leaves less choice.
- No gain in bad requests is established. In `benchmarks.goodput` on 520 replicas at a scale of 0.06, a fleet that matched the traffic had 2 and 1 bad requests of 45,000. One placed as in the run had 3 and 2.
  So distance did little harm by itself. The run suffered because the borrowed replicas' hosts were out of CPU time.
