# Attributing delays to a process

## Problem

The peak run of 0.3.0 had long gaps in 11% of its streams, 4,046 late refusals and 1,142 late ends
([the run](../measurements/peak-0.3.0.md)). The report could not say which hop lost the time. Five replica hosts were 88 to 100% busy, and two
router hosts lost CPU time, so the product and the simulator were both suspects.

## Options

| Evidence | Outcome |
| --- | --- |
| A timestamp at each hop for each token | Not built. It needs a change of the frames and work on the token path, which is what is being measured. |
| The routers' own metrics | Not built. They cannot be matched with one stream's gap, and the checker takes no router's word. |
| Steal time alone | Kept as a figure per host. It misses a process that waits for a CPU, or that stalls itself. |
| **Each process logs when its timer runs late, and the checker intersects those intervals with the delay** | Chosen. Nothing is added per token. |

Workers and generators run a 20 ms timer. A replica uses its engine's timer, so an idle one never wakes. A worker also logs each link that
is silent for over 0.3 s. The link gets only the part of that silence which no stall at either end explains. Engines log each request's first and
last token, which splits a request into phases. The cause with the most seconds wins, if it has a fifth of the delay.

## What the first run showed

Two routers were throttled to 5% of a core for 10 s, with 120 requests/s in all. Of 702 long gaps, 646 went to the worker, and **56 were unexplained**.
In a sample of 19 of them, all ended within a second after the throttle, at the throttled routers, with a stall of at most 37 ms. We had assumed that every long gap needs
a stall. But a starved worker asks its agents for a longer flush interval, and takes a moment to shorten it. So engines now log flush intervals over 0.2 s, as
evidence against the worker.

## Limits

- A history has the router, not the worker. A stall of a sibling can therefore be taken for the cause.
- The engine and the agent share a process. A stall of it counts as the agent's, even if the simulated engine used the CPU.
- The network between a router and its clients is not observed.
- `ledger` is a remainder: the time from the last token to the marker that no stall explains.
- The late ends of the peak run cannot be traced now, because its logs lack these records.

## Cost

The checker reads the engine logs twice, and they have three records per request instead of one. `benchmarks.simulation.checker` with 8 million
requests, alternating with 0.3.0 on a machine at a load average of 50 to 85:

| Version | CPU seconds | Peak memory |
| --- | --- | --- |
| 0.3.0 | 14, 16, 17 | 0.7 GiB |
| First version (one run) | 29 | 0.8 GiB |
| With a table of key prefixes instead of a binary search (one run, under the profiler) | 28 | 0.8 GiB |
| Also without `numpy.isin` on all keys, and with one `take` per window | 21, 21, 22 | 0.8 GiB |
