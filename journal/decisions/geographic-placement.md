# Placement by geography

## Problem

In [the third full-scale run](../bugs/routing/full-scale-run-3.md), us-east had 21 to 28% of the replicas for 35% of the traffic, and Asia 22 to 27% for 15%.
Up to a third of us-east's conversations crossed the Pacific. The first fleet followed the number of zones, and the later price premium was under 1%.

## Options

The premium is a weight, times the mean round trip as a share of its budget, times the geography's excess share of the fleet. It now changes with each launch of a pass. It was constant in a pass, which for a first fleet meant 0.

`experiments/placement/timeline.py`, three seeds. "Borrowed" is the share of the traffic that equal load sends to another geography, on average over the run.

| Option | *agents*: cost, least ready, borrowed | *peak* |
| --- | --- | --- |
| Before: weight 0.5 | 0.4139, 554, 9.4% | 0.3960, 516, 11.1% |
| Weight 20, at most 20% | 0.4136, 552, 5.1% | 0.3979, 508, 6.3% |
| Weight 20, at most 9% | 0.4138, 551, 5.6% | 0.3972, 511, 7.4% |
| **Weight 0.5 plus 20 times the cached share, at most 9%** | 0.4138, 551, 5.6% | 0.3966, 515, 8.3% |

The third option was the first choice, and the weeks rejected it. On seed 0, *ample* went from 0.4184 and 67 unserved per million to 0.4192 and 77, *tight* from 0.4116/96 to 0.4125/83, and *pools* from 0.2675/40 to 0.2689/34.
A validation week went from 0.3569/110 to 0.3592/104, while its borrowed share fell from 12% to 5%. Those weeks have no caches, and their requests have about a second to spare, so they would have paid for nothing.

**Traffic with caches does pay that: 0.001 to 0.002 of the on-demand cost.** A first fleet counts as fully cached, since nothing is known yet.

With a bound of 9%, the premium and the discount together stay below the 20% that a move needs. So distance alone moves no running replica, and no warm cache is lost for it.
