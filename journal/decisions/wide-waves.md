# Successors of a wave in nearly all regions

**Problem.** The risk policy ranked a dropping pool behind every other one. When nearly all pools dropped, the few others got all successors,
at four concurrent calls each. A model's prototype with real controllers needed 12 to 13 s to relaunch 90% at 2,000 replicas, and over 45 s at 5,000.
The penalty was also added to the cost, and at 1e30 it erased the cost of concentration, so equally priced dropping pools tied.

**Method.** `python -m benchmarks.wave_placement`: the real policy in simulated time, 108 zones, and calls of 0.3 s. Each affected region gives
40% of its replicas a notice within 2 s. Ranges are over three seeds. The runs with real controllers were not repeated.

| Replicas, regions of 36 | Most launches in one zone: before | after | Seconds to 90% relaunched: before | the factor alone | after |
| --- | --- | --- | --- | --- | --- |
| 550, 36 | 13-19 | 13-19 | 1.8-2.1 | 1.8-2.1 | 1.8-2.1 |
| 2,000, 12 | 11-13 | 11-13 | 1.5 | 1.5 | 1.5 |
| 2,000, 34 | 75-79 | 56 | 4.2-4.5 | 4.2-4.5 | 2.7 |
| 2,000, 36 | 217-398 | 40-56 | 7.5-16.5 | 2.1-16.5 | 2.1 |
| 5,000, 34 | 267-293 | 56 | 14.7-16.8 | 14.7-16.8 | 2.7 |
| 5,000, 36 | 575-772 | 56 | Over 25 | 3.0-6.3 | 3.0-3.3 |

**Decision.** The penalty is a factor, which keeps the order among dropping pools. While more than half of the spot pools drop, a pool with 32
unanswered launches ranks behind the dropping ones. The healthy pools still call at their full rate, and the total of launches is the same.

| Other option | Why not |
| --- | --- |
| Raise `MAX_CALLS_PER_OFFERING` to 32 | In the prototype, one run made 1,694 launches for 792 notices, 1,347 of them in one zone. |
| Limit unanswered launches in every wave | Not measured. With two zones, it would send successors into the one that is dropping, to gain seconds of a load time of minutes. |

**Cost.** If the dropping zones refuse (`--stockout`, 2,000 replicas, 34 regions), 90% take 8.7 s, against 8.7 to 9.0 s before. But the wave opens
1,681 to 2,088 slots instead of 1,214 to 1,286, and the extra ones are refused. A successor in a dropping zone may be reclaimed again, which this
benchmark does not model. The seven days of ample.yaml and tight.yaml give byte-identical `replicas.csv`: 65.6 and 91.9 unserved per million, at
costs of 0.4188 and 0.4118.
