# The offline simulator

## Problem

Tuning needs hundreds of simulated weeks, with the real policy code and the real market rules. A live controller plans several times a
second, which would be millions of passes a week.

## Decision

The policy plans every 1/24 of a load time (15 s), and within one step (2 s) of a notice or a first refusal. Refused probes trigger no pass,
because they were not counted as capacity. That is about 7,500 passes a day, and a week at 500 replicas takes 37 s. Ready replicas are
scored afterwards, per second, from each machine's own times, so the step does not blur the score.

The largest single cost is grouping the snapshot's replicas by offering, about a quarter of the time. An incremental snapshot would remove
that, but the policy would then keep its own copy of the fleet, which could drift from the controller's. It was not built.

## Agreement with the live cluster

Five waves and a stockout over 1,100 s, at fleet scale 0.16 and stream scale 0.05:

| run | live cost | offline cost | mean difference in ready replicas |
| --- | --- | --- | --- |
| first | 0.4360 | 0.4135 | 1.5 |
| second | 0.4154 | 0.4147 | 0.6 |

The first live run had the earlier forecast, which took noise for growth (`demand-forecast.md`), while its replay already had the fix, so that
row does not compare like with like. But the simulator had hidden the flaw: its demand was smoother than any that a controller measures. It now
draws Poisson arrivals for each measurement. The second row is a single run.

## The clairvoyant bound

Each second's need is filled from the cheapest capacity that could be ready, allowing for notices and the load time. It leaves out the bill for
loading, so it is a true but loose bound: 0.333 on ample and 0.335 on tight. A linear program would tighten it, at the price of a solver as a dependency.

## Against a live cluster

Five reclaim waves and a stockout, at 80 replicas of demand and 20 streams per replica, cost 0.4154 live and 0.4147 offline, and ready replicas differed by 0.6 on average.
A total stockout in which a floor of 80 sets the fleet cost 1.25 live and 0.99 offline.
