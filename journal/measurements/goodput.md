# Waves and overloads in virtual time

`python -m benchmarks.goodput SCENARIO --replicas N --scale S EVENT...` runs the real dispatchers, link subsets, agents and outboxes. [The decision](../decisions/deadline-admission.md) has each rule's gain.

## Method

The traffic is the last rate of the coding conversations, 25,000 requests/s, with answers of at most 3,000 tokens, a `max_tokens` of 32,000, and retries. Bad requests are per million of 840 s of that traffic.
Caches and running streams are preloaded from 300 s of history. The machine was shared and overloaded, which affects only the CPU times.

What is not real: engines have no tokens, workers have unlimited CPU, a replica's speed is known at once, and all answers are plain text. Without `--text`, prompts have no text either, and the agent's prefix index is a stand-in that never learns.
A request costs 0.35 to 0.8 ms of CPU time on CPython 3.13. The first version took twice as long, since it parsed and hashed every prompt on 3.11. The rest of the profile is flat. A wave at full scale takes about an hour.

## Results

"Before" is the code of 0.3.0 with bounds per replica and KV admission, which change nothing here. Each figure is one seed. The runs at a tenth have 6 workers.

| Event | Scale | Replicas at full scale | Before | After |
| --- | --- | --- | --- | --- |
| 20% with 30 s of notice | 1 | 730 | 5,490 | 23 |
| | 0.1 | 730 | 249 | 28, and 31 on a second seed |
| | 0.05, with `--text` | 700 | | 73 |
| | 0.1 | 690 | | 117 |
| The same, with known lengths | 0.1 | 660 | 5 | **44** |
| The same, without conversations | 0.1 | 650 | 0 | 0 |
| 8% of the fleet in one geography, over 90 s, without notice | 0.1 | 650 | 40 | 5 |
| | 0.1 | 590 | | 28 |
| 20% without notice, first 25 s | 0.05 | 890 | | 1,788 |
| A third of the replicas at half speed for 20 s | 0.05 | 890 | 13,095 | 3,354 |
| Each replica at 0.2 of its speed for a fifth of 20 s | 0.05 | 890 | 14,767 | 1,503 |

The figures leave out the extrapolated tail, which would make the 44 into 67, and the last 28 into 37.

**Known lengths got worse**, mostly by resumes that end late. A turn now stays under notice even if its `max_tokens` is exact and too long, and resumes have a lower priority.
With known lengths, the model's run of the real code had 13 on 660 replicas, so the two harnesses agree.

**A tenth of the fleet understates the full one.** At full scale, with 64 workers, the old code had 21% bad requests late in the notice, and 220,609 rejections. At a tenth it had 1,548 rejections.
The new code had 485 bad requests and no refusal. That run was stopped for lack of time 15 s after the deaths, at 3 bad requests per 5 s. Continuing that rate would give 34 per million.
It preceded three small changes: no shedding of a sole tenant, credit only with far workers, and no move to a long queue. The wave without notice has not run at full scale.

With 350,000 tokens of KV memory, the streams need about 800 replicas. At a scale of 0.05, 920 had no bad request in 40 s. On 800, refusals reached 7% after 30 s and were still rising, as turns left full replicas and missed.
On 650, 22% were refused. No refusal was late, no request waited past the target, and no stream was cut.

## With limits by priority

These ran on [the later design](../decisions/priority-limits.md), until 20 s after the last death, and without the extrapolated tail.

| Event | Scale | Replicas at full scale | Bad per million |
| --- | --- | --- | --- |
| 20% with 30 s of notice | 1 | 730 | 20, one seed |
| | 0.1 | 710 | 62, 24, 36 |
| | 0.1 | 690 | 167, 107, 117 |
| 8% over 90 s, without notice | 1 | 650 | Stopped after 55 s of the wave for lack of CPU time, with 82 bad requests (4 per million), and 17 in the last 5 s |
| | 0.1 | 590 | 21, 23, 20 |
| 2% in 2 s, without notice (the earlier design) | 1 | 600 | 15 |
| 7% in 2 s, without notice | 0.06 | 600 | 418, against 549 before |
| KV memory of 350,000 tokens, 40 s | 0.05 | 850 | 0. On 800, 4% were refused. |

The full-scale runs preceded the changes to the rate estimate and to early handovers.

`--cold` plays a scenario's ramp, and the event `scenario` its reclaims. For the agents' scenario at a twentieth, the ramp had no bad request on 560 or 600 replicas, and prefill was at most about 72% busy from 30 s on.
The whole run had 83 per million on 600 replicas, and 382 on 560. Over half came from the loss without notice, which at that scale is 3.3% of the fleet instead of 2%. It has no tool calls and no faults of routers.

A live run at full scale collapsed at the top of that ramp, once its routers ran out of CPU time. That did not reproduce with prefill 94% busy, stalling workers, pausing replicas and a surge: the bad share was 30% for 5 s, and then 3 to 8%.
[Stalled agents and workers that read requests late](../decisions/slow-processes.md) reproduced it later. The benchmark still has no reconnections or tool calls, and a worker's CPU time is free.

## With the rules for slow processes

A tenth of the fleet, three seeds, until 20 s after the last death and without the tail. A retry now goes to another worker.

| Event | Replicas at full scale | Bad per million |
| --- | --- | --- |
| 20% with 30 s of notice | 710 | 70, 31, 49 |
| | 700 | 116, 53, 72 |
| 8% over 90 s, without notice | 580 | 46, 37, 36 |
| | 570 | 58, 69, 77 |

So the smallest fleets that held 100 on every seed are 710 and 570. Nothing below 570 was tried. The two runs at full scale did not finish, for lack of CPU time.

## The overload scenario, live

Commit 4df7a29, `overload.yaml` at a tenth of the fleet and `--stream-scale 0.05`, with etcd, on 10 cores without steal time. The run is valid, and every promise held.
For the 410 s of the shortage, good requests used 97.8% of the rated streams, where the target is 97%. Work amplification was 1.000, and the slowest of 45,300 refusals took 133 ms.
No engine crashed. One ready survivor was retired, and every logged retirement was a scale-in. The controller launched 72 machines for 20 reclaims, and retired 45. That churn was not traced.

A first attempt shared those 10 cores with two other scenarios, which saturated them. I stopped all three within 100 s.
