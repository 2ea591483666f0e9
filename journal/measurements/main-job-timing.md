# Timing the main job across releases

The question is whether a release got slower or more expensive at the job that it already did: plain text streams
through reclaim waves. [Commit ffa3780](#after-030) served it without a bad request. **[The latest commits](#before-040) cost more CPU time:
a worker at peak load takes 1.42 times as much as in 0.3.0, and replica processes about 1.5 times as much as in 0.3.0 or the baseline 3694d5a.** The sections are in the order of measurement.

## Method

```sh
git worktree add ../earlier 8852ef3 && make -C ../earlier .venv/runtime-installed
.venv/bin/python benchmarks/main_job.py ../earlier main-job --stream-scale 0.05 --lengths-file conv.csv
.venv/bin/python benchmarks/main_job.py . main-job --stream-scale 0.05 --lengths-file conv.csv
```

- The scenario is `examples/global.yaml` for 60 s at full fleet and 1,250 requests/s, in the default one-machine layout on
  SQLite. One region loses 40% of its spot replicas with notice, and another 25% without. `conv.csv` holds lengths from
  [Azure's LLM inference trace](https://github.com/Azure/AzurePublicDataset).
- Two commits ran alternately, three times each, on an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC. Each
  table had a machine of its own, so compare within a table. Every run is listed, in order.
- Cores are means from 12 s to the end of the arrivals. Router µs per request cover the whole run, including about 40 s in
  which the last streams end.
- Each commit brings its own simulated engine, traffic generator and checker. The checker has become stricter, so an older
  commit's verdict says less. A replica's CPU time is that of the agent and the simulated engine together.

## The main job

All twelve runs were valid, held every promise, and had no bad request among 73,463, at a relative cost of 0.43. One stream in
one run of 56c400a had a gap over 250 ms. 3694d5a does not report that share, and it was 0 in the other runs.

| | 8852ef3 | 07cf0c8 | Ratio of medians |
| --- | --- | --- | --- |
| TTFT p50, ms | 213, 213, 214 | 225, 224, 224 | 1.05 |
| TTFT p99, ms | 389, 379, 388 | 405, 403, 403 | 1.04 |
| Longest gap p99, ms | 140, 107, 165 | 149, 134, 122 | 0.96 |
| Gap after a kill p99, ms | 424, 445, 443 | 503, 468, 501 | 1.13 |
| Router µs per request | 5,293, 5,175, 5,213 | 5,885, 5,896, 5,934 | 1.13 |
| Router cores | 5.38, 5.21, 5.14 | 5.61, 5.69, 5.67 | 1.09 |
| Replica cores | 6.86, 6.58, 6.79 | 9.80, 9.69, 9.61 | 1.43 |
| Generator cores | 3.26, 3.09, 3.07 | 4.13, 4.08, 4.07 | 1.32 |
| All cores | 16.2, 15.5, 15.7 | 20.3, 20.2, 20.0 | 1.29 |

| | 3694d5a | 56c400a | Ratio of medians |
| --- | --- | --- | --- |
| TTFT p50, ms | 220, 219, 218 | 226, 224, 224 | 1.03 |
| TTFT p99, ms | 440, 439, 438 | 402, 406, 402 | 0.92 |
| Longest gap p99, ms | 187, 152, 153 | 166, 157, 112 | 1.03 |
| Gap after a kill p99, ms | 499, 463, 552 | 416, 453, 498 | 0.91 |
| Router µs per request | 5,951, 5,820, 5,538 | 5,900, 6,219, 5,895 | 1.01 |
| Router cores | 6.03, 5.82, 5.69 | 5.49, 5.91, 5.70 | 0.98 |
| Replica cores | 7.99, 7.55, 7.40 | 10.05, 9.97, 9.89 | 1.32 |
| Generator cores | 3.58, 3.42, 3.32 | 4.08, 4.16, 4.19 | 1.22 |
| All cores | 18.3, 17.5, 17.1 | 20.4, 20.8, 20.5 | 1.17 |

07cf0c8 is 28 commits before 56c400a, which was not timed directly against 8852ef3.

## One worker at peak load

```sh
taskset -c 0-7 .venv/bin/python benchmarks/main_job.py CHECKOUT one-worker --flush-interval-s 0.17 \
    --lengths-file conv.csv --policy on-demand --set policy.extra_replicas=10000 \
    --set harness.pin_cpus=true --set 'routers.*.worker_count=1'
```

One worker takes 383 requests/s for 35 s from 8 replicas. A worker spends spare CPU time on a shorter flush interval, so the
cost of two commits compares only at a fixed one. The three settings ran at once, on eight cores each, and the main job started
while their last streams ended. Every run was valid, with no bad request among 13,191.

| Flush interval | | 8852ef3 | 07cf0c8 | Ratio of medians |
| --- | --- | --- | --- | --- |
| 170 ms | Router cores | 0.458, 0.401, 0.414 | 0.343, 0.359, 0.359 | 0.87 |
| | Router µs per request | 1,394, 1,198, 1,241 | 1,079, 1,133, 1,145 | 0.91 |
| | Replica cores | 0.366, 0.324, 0.344 | 0.437, 0.453, 0.464 | 1.32 |
| | Longest gap p99, ms | 283, 179, 181 | 198, 217, 221 | 1.20 |
| 136 ms | Router cores | 0.493, 0.440, 0.472 | 0.374, 0.398, 0.411 | 0.84 |
| | Router µs per request | 1,497, 1,311, 1,423 | 1,184, 1,239, 1,285 | 0.87 |
| | Replica cores | 0.364, 0.323, 0.356 | 0.441, 0.463, 0.464 | 1.30 |
| | Longest gap p99, ms | 179, 149, 147 | 243, 242, 243 | 1.63 |
| Adaptive | Router cores | 0.502, 0.485, 0.488 | 0.558, 0.522, 0.554 | 1.14 |
| | Router µs per request | 1,705, 1,654, 1,705 | 1,795, 1,751, 1,819 | 1.05 |
| | Replica cores | 0.358, 0.341, 0.353 | 0.569, 0.570, 0.585 | 1.61 |
| | Longest gap p99, ms | 145, 146, 150 | 166, 170, 168 | 1.15 |

**The target of 0.75 of 8852ef3's CPU time at an equal interval is missed.** The first run of 8852ef3 at 170 ms broke
`smooth_streams`, with long gaps in 4.3% of its streams. At 136 ms, 07cf0c8 had them in 0.20, 0.02 and 0.08%. No other run had any.

232353d changed how the simulated engine batches tokens, for those gaps. At 136 ms, three later runs of 9699cf4 had no long
gap, and a longest gap p99 of 177, 183 and 177 ms. The router used 0.435, 0.432 and 0.425 cores (1,329, 1,355 and 1,288 µs per
request), and the replicas 0.521, 0.517 and 0.509. That is more than 07cf0c8 used, but these runs shared another machine with the
next benchmark and have no paired run of 8852ef3. The main job was not timed again after 232353d.

## Streams per core against HAProxy

```sh
.venv/bin/python -m benchmarks.router --suites equal --series 'spotmesh|old|haproxy' \
    --peers haproxy haproxy-h2 --compare old=../earlier --runs 3
```

[docs/reference/performance.md](../../docs/reference/performance.md) has the method. Within a run, the four proxies ran at once on cores of their own.

| At equal delivery | Streams per core | µs per token at capacity | µs per token at 1,000 streams | KiB per stream at 1,000 |
| --- | --- | --- | --- | --- |
| 9699cf4 | 2,923, 2,577, 3,348 | 11.1, 11.1, 9.6 | 14.8, 15.0, 14.3 | 10.4, 10.5, 10.2 |
| 8852ef3 | 2,619, 2,394, 2,617 | 11.8, 11.7, 11.8 | 14.8, 16.2, 14.8 | 5.1, 4.8, 5.6 |
| HAProxy, HTTP/1.1 upstream | 1,509, 1,447, 1,868 | 16.7, 17.9, 16.1 | 18.5, 18.8, 17.8 | 5.6, 5.4, 5.6 |
| HAProxy, HTTP/2 upstream | 2,428, 2,502, 2,923 | 12.2, 12.2, 10.6 | 12.3, 12.3, 11.5 | 4.8, 4.8, 5.0 |

Within each run, 9699cf4 held 1.94, 1.78 and 1.79 times HAProxy's streams over HTTP/1.1, so **the target of 2 is missed**. It held
1.20, 1.03 and 1.15 times those over HTTP/2, and 1.12, 1.08 and 1.28 times 8852ef3's, at twice the memory per stream.

## A profile of one agent

One agent of five under `conversations.yaml` at `--fleet-scale 0.006` used 0.064 core. The run shared two cores and was overloaded, and
py-spy took 2,773 samples, so the shares are approximate. Nothing was changed as a result.

| Part | Share |
| --- | --- |
| Tokens: the sleeping engine and the answer path | 26% |
| Encoding and writing frames | 21% |
| Starting a request, of which the prefix index is 3% and the engine's block cache 1% | 16% |
| Building a `Status`, of which summing the other links' credit is 3% | 10% |
| Formatting events | 7% |
| The progress meter | 3% |

The guess that the two caches matter was wrong. No single part explains the 30 to 40% above 8852ef3.

## After workers merged sends earlier

The main job again, by the same method. All six runs were valid, held every promise and had no bad request, at a relative cost
of 0.43. 3694d5a was not timed against this commit.

| | 8852ef3 | 0c5007a | Ratio of medians |
| --- | --- | --- | --- |
| TTFT p50, ms | 213, 213, 213 | 227, 229, 227 | 1.07 |
| TTFT p99, ms | 379, 379, 381 | 406, 406, 405 | 1.07 |
| Longest gap p99, ms | 107, 107, 142 | 199, 199, 197 | 1.86 |
| Gap after a kill p99, ms | 443, 398, 426 | 533, 450, 487 | 1.14 |
| Router cores | 5.21, 5.24, 5.54 | 4.19, 4.03, 4.10 | 0.78 |
| Replica cores | 6.69, 6.75, 7.18 | 8.61, 8.60, 8.57 | 1.27 |
| All cores | 15.7, 15.8, 16.8 | 16.5, 16.3, 16.3 | 1.03 |

Routers now use less CPU time than 8852ef3's, but the longer gaps leave only 50 ms below the limit of `smooth_streams`.

## The final commit

1a8b9d8 has the `src/` of 59231b6. The method is the same. All twelve runs were valid and had no bad request among 73,463, at a relative
cost of 0.43. **The first run of 8852ef3 broke `smooth_streams`**, with long gaps in 6.9% of its streams. The others held every promise.
Four runs of 1a8b9d8 had one or two streams with a gap over 250 ms.

The first machine's host was busy: its vCPUs waited 178 to 466 s per run in all, most in that failed run. The second's waited 53 s in the
first run and at most 5 s afterwards.

| | 8852ef3 | 1a8b9d8 | Ratio of medians |
| --- | --- | --- | --- |
| TTFT p50, ms | 216, 216, 215 | 230, 230, 230 | 1.07 |
| TTFT p99, ms | 416, 390, 390 | 407, 411, 407 | 1.04 |
| Longest gap p99, ms | 390, 177, 166 | 207, 206, 204 | 1.16 |
| Gap after a kill p99, ms | 481, 518, 516 | 445, 510, 541 | 0.99 |
| Router µs per request | 5,280, 5,436, 5,743 | 4,535, 4,656, 4,681 | 0.86 |
| Router cores | 5.13, 5.26, 5.71 | 4.38, 4.43, 4.44 | 0.84 |
| Replica cores | 7.50, 7.43, 7.78 | 9.17, 9.21, 9.24 | 1.23 |
| Generator cores | 3.14, 3.24, 3.57 | 3.18, 3.23, 3.18 | 0.98 |
| All cores | 16.5, 16.8, 17.9 | 17.6, 17.7, 17.7 | 1.06 |

| | 3694d5a | 1a8b9d8 | Ratio of medians |
| --- | --- | --- | --- |
| TTFT p50, ms | 218, 218, 217 | 228, 227, 227 | 1.04 |
| TTFT p99, ms | 436, 436, 439 | 402, 403, 407 | 0.92 |
| Longest gap p99, ms | 175, 146, 147 | 175, 197, 199 | 1.34 |
| Gap after a kill p99, ms | 425, 504, 455 | 516, 468, 454 | 1.03 |
| Router µs per request | 5,957, 5,534, 5,537 | 4,349, 4,310, 4,233 | 0.78 |
| Router cores | 5.91, 5.60, 5.62 | 4.15, 4.13, 4.08 | 0.74 |
| Replica cores | 7.82, 7.16, 7.24 | 8.73, 8.56, 8.41 | 1.18 |
| Generator cores | 3.56, 3.19, 3.26 | 2.95, 2.92, 2.88 | 0.90 |
| All cores | 18.0, 16.6, 16.8 | 16.6, 16.3, 16.0 | 0.97 |

Both ratios of all cores lie within or near the older commit's range, so the work has moved from routers to replicas and has not shrunk.
The single worker at peak load was not timed again.

## After 0.3.0

Commit ffa3780, on 32 shared AMD EPYC vCPUs. Both versions chose their own flush interval, and ffa3780 spends CPU time on a shorter one.
No run had a fixed interval, so these figures do not separate that from the cost of new features.

### The main job, against the baseline

The two commits ran alternately. All six runs were valid and had no bad request among 73,463. **The first run of ffa3780 broke `smooth_streams`,** with long gaps in 2.65% of its streams.
The vCPUs waited 183 s in all during that run, 109 s during the baseline's first, and at most 19 s in the others.

| | 3694d5a | ffa3780 | Ratio of medians |
| --- | --- | --- | --- |
| Relative cost | 0.430 | 0.443 | 1.03 |
| TTFT p50, ms | 220, 218, 217 | 242, 237, 237 | 1.09 |
| TTFT p99, ms | 440, 438, 437 | 422, 414, 413 | 0.94 |
| Longest gap p99, ms | 158, 153, 153 | 294, 118, 112 | 0.77 |
| Gap after a kill p99, ms | 453, 431, 514 | 487, 476, 463 | 1.05 |
| Router µs per request | 5,841, 5,985, 5,931 | 6,365, 6,169, 5,637 | 1.04 |
| Router cores | 5.84, 5.96, 5.92 | 6.29, 6.20, 5.43 | 1.05 |
| Replica cores | 7.79, 7.80, 7.80 | 12.64, 12.12, 10.98 | 1.55 |
| Generator cores | 3.46, 3.51, 3.52 | 2.55, 2.45, 2.13 | 0.70 |
| All cores | 17.8, 18.0, 18.0 | 22.6, 21.9, 19.5 | 1.22 |

### One worker at peak load, against 0.3.0

The two commits ran at the same time, three times, on ten cores each, and changed cores each time. Every run was valid, held every promise, and had no bad request among 13,191.

| | 03726a1 | ffa3780 | Ratio of medians |
| --- | --- | --- | --- |
| TTFT p50, ms | 226, 226, 225 | 234, 231, 233 | 1.03 |
| TTFT p99, ms | 261, 260, 261 | 276, 273, 277 | 1.06 |
| Longest gap p99, ms | 163, 133, 149 | 169, 110, 123 | 0.83 |
| Router µs per request | 1,866, 1,691, 1,676 | 2,445, 2,224, 2,275 | 1.35 |
| Router cores | 0.578, 0.515, 0.527 | 0.786, 0.698, 0.719 | 1.36 |
| Replica cores | 0.658, 0.604, 0.572 | 0.953, 0.843, 0.880 | 1.46 |
| Generator cores | 0.691, 0.617, 0.589 | 0.539, 0.460, 0.471 | 0.76 |
| All cores | 2.14, 1.94, 1.88 | 2.57, 2.25, 2.33 | 1.20 |

The baseline's three runs of this case failed at the start, because it lacks `harness.pin_cpus`. The main job was not timed against 03726a1.

## Before 0.4.0

### One worker at peak load, against 0.3.0

The commits ran alternately, on 32 shared AMD EPYC vCPUs. Both settings ran at once on eight cores each, beside a router benchmark on the other 16. Every run was valid and had no bad request.
**The first run of 03726a1 broke `smooth_streams`** in both settings, with long gaps in a quarter of its streams, while the vCPUs waited 119 s for their host. The others held every promise.

| Flush interval | | 03726a1 | 4264ecdb | Ratio of medians |
| --- | --- | --- | --- | --- |
| Adaptive | Router µs per request | 1,885, 1,739, 1,718 | 2,404, 2,491, 2,466 | 1.42 |
| | Replica cores | 0.701, 0.628, 0.607 | 0.929, 0.927, 0.934 | 1.48 |
| | All cores | 2.17, 2.03, 1.99 | 2.50, 2.56, 2.58 | 1.26 |
| | TTFT p99, ms | 341, 260, 262 | 277, 278, 279 | 1.06 |
| | Longest gap p99, ms | 396, 160, 139 | 151, 171, 173 | 1.07 |
| 100 ms | Router µs per request | 1,834, 1,661, 1,614 | 2,000, 2,036, 2,030 | 1.22 |
| | Replica cores | 0.718, 0.624, 0.618 | 0.828, 0.826, 0.838 | 1.33 |
| | All cores | 2.28, 2.04, 2.00 | 2.23, 2.24, 2.28 | 1.10 |
| | Longest gap p99, ms | 413, 141, 149 | 171, 178, 172 | 1.16 |

**We had put the increase down to the shorter flush interval. That explains half of it in the router, and a third in the replica.** The rest was not traced to single changes. At this load the gaps are no shorter than 0.3.0's.

### The main job, against the baseline

**Five of the six runs were invalid,** including all of b0bec7f9, because the host withheld about a third of the CPU time. They were not repeated, so [ffa3780](#after-030) has the last valid comparison.

| | 3694d5a | b0bec7f9 |
| --- | --- | --- |
| The vCPUs' wait for their host, s | 1,221, 16, 1,614 | 1,075, 1,354, 1,301 |
| Bad requests of 73,463 | 2,633, 0, 10,145 | 78, 14,644, 86 |
| Streams with a long gap | 76%, under 1%, 82% | 95%, 83%, 88% |
| Late refusals | 69, 0, 2,233 | 38, 20,742, 31 |
| Router cores | 3.88, 5.86, 3.64 | 3.92, 3.41, 4.47 |
| Replica cores | 7.52, 7.66, 7.32 | 10.83, 9.88, 11.05 |
| Relative cost | 0.430 | 0.453, 0.444, 0.443 |
