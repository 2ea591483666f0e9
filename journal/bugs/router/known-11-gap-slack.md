# Token batching left only 50 ms of a gap for stalls

**Found.** The project's journal recorded it. The documents promise room for about 100 ms.

**Cause.** From 40% utilization, the flush interval rose to 133 ms, to which a token interval and a poll's delay add.

**Fix.** Below 90% utilization that sum stays within 150 ms, which is an interval of 100 ms at 30 tokens/s. Longer stalls on a
shared host still break the limit.

**Test.** `test_worker_with_room_leaves_100_ms_of_a_gap_for_stalls` in `tests/router/test_capacity.py`.

**Cost.** A third more sends at peak load.

`benchmarks/main_job.py` compared ce442ee with d47a03c, which has the other fixes of the request path too. These are three alternating
runs at a stream scale of 0.05, on an idle machine with 32 vCPUs. No request was bad.

| | ce442ee | d47a03c |
| --- | --- | --- |
| Router µs per request | 4,352; 4,293; 4,274 | 4,582; 4,569; 4,536 |
| Replicas' cores | 8.59; 8.46; 8.60 | 8.75; 8.75; 8.73 |
| Longest gap, p99, ms | 200; 201; 198 | 141; 140; 140 |

The same comparison with bc56f0f, which has the later fixes. Every run was valid and held every promise, and no request was bad.

| | ce442ee | bc56f0f |
| --- | --- | --- |
| Router µs per request | 4,478; 4,539; 4,509 | 4,967; 4,828; 4,850 |
| Replicas' cores | 8.72; 8.57; 8.54 | 8.88; 8.72; 8.75 |
| Controllers' cores | 0.49; 0.44; 0.45 | 0.54; 0.52; 0.52 |
| Longest gap, p99, ms | 196; 198; 198 | 138; 141; 143 |
