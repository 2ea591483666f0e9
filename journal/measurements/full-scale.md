# Reaching 25,000 requests/s on real machines

## Problem

Everything worked at reduced scale. At 200,000 open streams on 64 router cores, the first run refused 14% of the
requests, and over half of the streams had a gap above 250 ms. The fleet had room throughout: every refusal came from
a router worker that was behind.

The machines were shared 8-core virtual machines, in four sites with real delays. They were slow and uneven. A
`send()` cost about 13 µs, touching a cold Python object about 300 ns, and the hypervisor withheld up to a quarter of
a machine's busy time. Which machines were slow changed from run to run.

## Steps

The first four runs lasted 180 s, with a reclaim wave and other faults. Each row changes several things, so only the
remarks below it give gains by themselves. Runs on such machines also differ by more than some of these gains.

| Run | Changes | Bad per million | Streams with a gap over 250 ms |
| --- | --- | --- | --- |
| 1 | 100 ms flush; 4 workers and their generators per machine | 145,250 | 54% |
| 2 | Reno, 135 ms flush, generators poll in batches, fewer links | stopped early | 0 to 46% by machine |
| 3 | 2 or 3 workers per machine | 6,011 | 2.9% |
| 4 | Every worker and generator pinned to a core | 8,539 | 3.1% |
| Peak 1 | 170 ms flush, bounded first gap, floor links only near the floor | 1,985 | 2.4% |
| Peak 2 | 170 ms only at saturation, a limit on open streams, home workers | 936 | 1.2% |
| Peak 3 | The limit follows a rise from zero; workers at a higher priority | 0, but one router machine was lost with its records, so the run is not valid | under 1% |

- **Merging is the only large lever.** Half of a worker's time was `send()`. Going from 3 to 5 tokens per send removes
  40% of the sends.
- **The first gap was the longest.** An engine's second token can just miss a flush, which made healthy machines show a
  p99 of flush + 62 ms. Sending that token at once when it would be late brought the p99 to flush + 36 ms.
- **A longer interval is not free.** At 170 ms on all workers, machines that had shown 0.0% long gaps showed 0.1 to 1%,
  because any 80 ms stall now counted. Hence the last step only above 80% CPU.
- **Refusing on backlog made a slow second into bad requests** that would all have been good. A limit on open streams,
  with a floor at the recently sustained load, removed those. It then refused during the first minute, when its memory
  of the sustained load was still rising from zero: all of the refusals of peak 2 came before 110 s.
- **Network softirq steering (RPS) and huge pages did nothing.** RPS left workers at the same CPU and added 50% to the
  generators. Huge pages saved 3 to 8% in a cache-miss loop and nothing in the router.
- **Reno** was chosen because the hosts defaulted to BBR, whose periodic four-segment window looked like the cause of
  gaps of about 260 ms. That was a guess, and it was never isolated on the WAN. On loopback it made no difference.
- **Observing a run disturbed it.** Reading the histories on the router machines during peak 2 coincided with 2% long
  gaps on most of them, and with its 643 late first tokens. Peak 3 was left alone.

## The second series

Pinning became part of the product (`worker_cpus`) and of the harness (`harness.pin_cpus`). A real-time probe on every
CPU recorded wake-ups that were over 40 ms late, and each machine logged its steal time.

| Run | Commit | Machines | Result |
| --- | --- | --- | --- |
| Failover 1, 190 s | `b118451` | Not selected | 16,264 bad per million, all refused by three routers. 3.4% long gaps, and 3 refusals over 200 ms. |
| Peak 4 | `b71939b` | The faster half of 82 | One router machine was lost, and the run was stopped at 1,150 s. The other 31 had no bad request, and about 0.5% long gaps. |
| Peak 5 | `a43b767` | The same | 779 bad per million, 1.11% long gaps, and both timing promises broken. |
| Peaks 6 and 7 | From `12b5c02` | The same | Scheduled one after the other. Their records were lost with the machines before they were scored. |
| Peak at a tenth of the fleet | `f642d78` | Nine, not selected | No bad request of 3,682,113, at a cost of 0.421. Every promise held, with 0.04% long gaps. An attempt before it never began, because its start time had passed. |
| Failover 2, 170 s | `f642d78` | All but the slowest of each site | None of 4,096,096 requests was bad or refused, with 3% spare. Every promise held, with 0.13% long gaps. |

- **Machines differ more than the code does.** All had the same processor model. A loopback send and receive took 14 to
  25 µs, and 6.8 µs on one machine, which was the one that was lost. Selecting by a 25 s test cut long gaps from 3.4% to 0.5%.
  It does not predict the next half hour: the machine that spoiled peak 5 was the second fastest of its site.
- **Peak 5's refusals all came from one machine**, between 200 and 350 s. Its probe recorded 14 stalls, where
  most router machines had none. Its streams had long gaps from 100 s on, while its workers averaged 0.56 of a core.
- **I caused peak 5's late first tokens**, by repeating the mistake of peak 2. At 1,148 s I read the histories on
  15 machines, pinned to a CPU that I took for free. On the six with three workers it was a generator's, and those six
  have 1,760 of the 1,768 first tokens later than 1.75 s.
- **Three workers per 8-core machine are as good as two.** In peak 5 they had 0.1 to 1.05% long gaps, like their neighbors.
- **The next limit is in the harness.** A market's replicas share one machine, which was 78 to 83% busy for a region
  of three zones. Its geography had 0.4 to 2% long gaps on every router.
- **Failover 2 does not isolate the two fixes that followed failover 1.** Its machines were more alike (8.4 to 11.5 µs per
  event in `benchmarks.host`, a different test from the one above, and one at 6.4), and its even fleet put 42 replicas on
  each market's machine instead of up to about 65. One of its 24 routers had 1.5% long gaps, and 12 had none.

[slow-worker.md](../decisions/slow-worker.md) has a likely cause of those refusals, which was found and fixed after these runs.

## Thin fleets

A fleet of 600 replicas with 20 streams each costs far more per token than the real one, because each process pays for
its wake-ups: about 0.9% of a core. With routers, generators and replicas on the same five 8-core machines, three fault
scenarios broke the timing promises. Routers got machines of their own, an agent now flushes all its links in one
wake-up, and links per replica fell from up to 12 to up to 5.

With emulated delays and no pinning, on three to seven machines, only 1 of 3 stream-fault runs and 1 of 2 overload runs
held the timing promises, and a fleet of 2,332 had 4.5% long gaps. With pinning and real delays on 11 machines, long gaps
fell under 0.4%, so those were mostly a lack of CPU. These runs are not in [the results](#fault-runs-before-030):

| Run | Result |
| --- | --- |
| Stream faults, seed 14, `2663306` | Every promise held. |
| The same, `b118451` | Broke `fast_refusal` once; see below. Two further runs were stopped within two minutes, to take up each half of the fix. |
| Floor, seed 15, `b118451`, on 8 saturated cores of one machine | Broke `smooth_streams`: 2.73%. |
| Controller faults without the faults, `b2fe3a9`, on 24 cores of one machine, beside a soak | Run for its bill: 1,494.66, against 1,487.08 with the faults. One bad request. Broke `smooth_streams`: 20.6%. |
| Fleet scale 4 with the `even-spread` policy, meant to time one launch per notice | Every promise held, but that policy does not replace what a zone has lost: 41,084 bad per million. |
| Real faults on nine machines, twice | The first partition also cut duplicates' clients off from remote routers, which counted against `fast_refusal`. The second run had 1.07% long gaps. |

A full thin fleet on one 32-core virtual machine takes 9 cores for replicas, 5 for 12 workers, 3 for generators and 2
for the control plane. To tell a regression from the machine, the previous release and `fcf119b` alternated there, for 100 s
with one wave. Their CPU time was the same, no request was bad, and the gaps followed the hypervisor's steal time:

| Commit | Steal time, s | Longest gap at p50 and p99, ms | `smooth_streams` |
| --- | --- | --- | --- |
| `fcf119b` | 1 | 71, 101 | Held |
| `2c2a080` | 9 | 71, 107 | Held |
| `2c2a080` | 13 | 72, 139 | Held |
| `fcf119b` | 31 | 72, 109 | Held |
| `fcf119b` | 164 | 105, 275 | Broken |
| `2c2a080` | 267 | 104, 324 | Broken |

The median shows a second effect. Stalls look like a backlog, so workers lengthen their flush interval. I took that for
harmful, since it leaves less of the 250 ms for the next stall. [The opposite holds](router-performance.md#batching-on-an-oversubscribed-machine).

The overload scenario then broke both timing promises there, on 24 cores and on 32 with `pin_cpus`, mostly during bursts
of launches. A replica's start takes 33 ms of CPU time, and a burst starts up to 160 in a second. Three runs of the first
260 s sampled each worker's and generator's run-queue wait from `/proc/PID/schedstat`, ten times a second:

| Run | Samples with over 75 ms of waiting | Long gaps | Slowest refusal |
| --- | --- | --- | --- |
| 32 cores, default | 23, all in two bursts of launches | 0.014% | 116 ms |
| 32 cores, `pin_cpus` | Throughout, in workers and generators, and most in the bursts | 2.6% | 453 ms |
| 24 cores, each new replica confined to 6 CPUs for 2 s | Throughout, and most in the bursts | 3.3% | 555 ms |

- **Pinning seems to hurt on one host.** A pinned generator cannot leave the replicas on its CPU. Workers on their own CPUs
  waited too, probably behind a kernel thread of that machine that runs for up to 100 ms at a time, or the harness's own
  process. But a fourth run, pinned and without the sampler, held for its 120 s, which end before the shortage and the bursts.
- **Confining start-ups failed,** and was reverted. On 24 cores, processes also waited in seconds without a launch.
- **The generators' file writes were a wrong guess.** In the default run, no disk wait lasted for two 10 ms samples.

## Faults found only at full size

| Symptom | Cause | Fix |
| --- | --- | --- |
| 200 machines bought in the first minute of flat traffic | The mean stream duration was still rising from zero, and the forecast took that for a trend | [demand-estimate.md](../decisions/demand-estimate.md) |
| 300 machines bought after a router's pause | Its backlog counted as one second of traffic | The same |
| Refusals of 430 ms when a partition healed | About 180 pending TLS handshakes finished together | At most 12 first dials and 12 retries are pending |
| Refusals of 590 ms after a router's pause | Some 2,000 stale connections were ahead in the accept queue, and streams hopped between dead links | An accept queue of 512; a worker that wakes closes all links first |
| Refusals of 660 ms when the first replica returned after a total loss | Every worker saw it as free, and far ones started streams without credit | A far replica requires stream credit |
| With 2,300 agents, controllers never caught up, and agents terminated their machines | A handshake took 4 ms with the system's P-384, and 4,096 queued ones were all for peers that had timed out | P-256, an accept queue of 256, and backoff after a timeout |
| One refusal of 1.02 s just after a router's pause (stream faults, seed 14, `b118451`) | The worker decoded seconds of stale frames before it accepted, so the full accept queue dropped a SYN. Its first reply came 326 ms after the pause. | It detects the pause at the first frame, and discards abandoned connections: 71 ms. The two were not measured separately. |
| Two routers refused up to half of their usual load for two minutes (failover 1) | Retries kept the worker in its mode for heavy overload | [router-performance.md](router-performance.md) |
| 215 refusals 1 s into a pause of the ledger store's leader (failover 1) | Streams that only waited for the ledger counted toward the worker's limit | They no longer do |
| Refusals of 460 ms for duplicates between Europe and Asia | The checker counted the client's TCP handshake | It subtracts that round trip; see [independent-check.md](independent-check.md) |

## Memory

See [soak.md](soak.md).

## The third series

The 43 machines were taken as they came, after the wire-ready link, routing by conversation and the cost model.

| Run | Commit | Result |
| --- | --- | --- |
| 200 s of peak | 55ed6f6 | None of 4,902,640 requests was bad, but 4.1% of the streams had a long gap. The replicas' hosts were up to 99% busy, since agents now compose events. |
| Slow routers | 7861c8b | 122 bad per million before 380 s. At 0.12 of a core, 20,697 requests timed out, and 850 refusals just after it were late. 3.4% long gaps. |
| Conversations, stopped at 520 s | d4661e9 | False moves from a frozen speed reading (engine-progress.md), then about 45% bad after the wave. |
| Conversations, stopped after 570 s | c38eb2a | By the clients' running counts, 13,675 of 7.05 million were bad before the wave, 38 of them in Europe and Asia. One American replica host had 72 runnable processes on 8 cores, and links fell silent. After the wave, 28% were bad everywhere. |
| Peak, stopped while it started | 56c400a | A benchmark had just shown that the sleeping engine's batches lengthened a stream's first gaps. |
| Peak | 232353d | None of 36,818,512 requests was bad, at a cost of 0.397. Every promise held, with 0.63% long gaps: 5.1% and 4.2% at two routers, and under 2% at the others. |

Between the first and the last run, the sleeping engine began to batch tokens, replicas were no longer pinned, and workers kept a shorter
flush interval for longer. The three were not measured apart. The first two relieve only the simulator's hosts.

At `--stream-scale 0.05`, a full fleet needed six machines, two of them for routers alone. The runs that failed:

| Run | Result |
| --- | --- |
| Assistant, four machines, one worker per geography | 3.7% long gaps |
| Stream faults, the same, stopped | One worker refused a fifth of a steady load, which it took for a surge (overload-control.md). |
| Controller faults, four machines | Invalid, with 19.7% long gaps |
| Overload, routers beside replicas on six machines | Invalid, and both timing promises broke. A short contention sent the flush interval to 1 s, which is fixed. |
| Stream faults, six machines | 19 refusals took up to 363 ms, just after a router's pause. With new requests served first, the slowest took 122 ms. |
| Slow routers at a tenth of the fleet, first version | The starved router collapsed, and broke `explicit_error`. |

## Figures of release 8852ef3 that were not measured again

- Failover at 3% spare, Requests: 4,096,096, none bad and none refused
- Failover at 3% spare, Promises: All held. 0.13% of the streams had a gap over 250 ms.
- Failover at 3% spare, TTFT: 0.22 s at the median, 0.42 s at p99
- Failover at 3% spare, Latest end marker, beyond the answer's rated duration: 1.9 s during a failover and 1.3 s otherwise, where 3.5 s is allowed
- With `--fleet-scale 4 --stream-scale 0.02`, about 2,300 replicas served 393,032 requests through 130 reclaims, with none bad.
- Thirteen machines held every promise through power loss on all control machines, a partition, and clock steps of -45 and +120 s.
- One ledger shard committed 110,000 IDs/s at 0.9 of a core.
- `git show 8852ef3:docs/scaling.md` has that release's peak and fault runs.

## Fault runs before 0.3.0

The manual published these figures until 0.4.0. Each run had the full fleet, `--stream-scale 0.05` and emulated network delays.
[examples/short](../../examples/short) has short versions of the scenarios, which the tests run.

Every promise held, with one exception: after a router was paused, three refusals took 1.05 s.

| Scenario | Result |
| --- | --- |
| Tools, reasoning and stop strings (three seeds) | No stream failed. 3 to 10 requests per million were bad. Another 128 to 144 were late because their tool call was generated again. |
| The same: the pause in a stream, at the 99th percentile | 1.0 to 1.2 s when its replica was killed, and 1.8 to 3.1 s when its replica hung |
| Overload | Good requests used 98.0% of the rated streams. |
| Controller faults | No request was bad. The relative cost was 0.398. |
| Stream faults | No request was bad while only replicas failed. Streams on a hung replica paused for 4.7 s at the 99th percentile, where the target is 2.5 s. |
| No cloud sells machines | The status was `degraded`, and the fleet recovered by itself. |
| One cloud's engines hang, and another cloud is reclaimed | No request was bad. After the replacements, at least 82 replicas could generate. |

The first scenario ran on three to six machines, and the others on one with 32 cores. To repeat one, add `--set harness.router_niceness=-15`, and keep the machine otherwise idle.
Beside other work, the same scenarios [broke both timing promises](independent-check.md).
