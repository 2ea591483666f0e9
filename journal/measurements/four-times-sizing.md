# Sizing a run of four times the fleet

The run has about 2,400 replicas, 256 workers and four ledger shards, at `--fleet-scale 4 --stream-scale 0.05`. That is 5,000 requests/s and 40,000 streams.
Three small runs on one machine had the same replicas per worker and the same load per process, with mutual TLS and emulated delays.

| Run | Replica | Worker | Generator | Result |
| --- | --- | --- | --- | --- |
| 98 replicas, 10 workers, SQLite, on 6 cores | 0.023 core, 13 MB | 0.12 | 0.19 at 100 requests/s | **Invalid:** 75% busy, and the generators' p99 lag was 332 ms. Both timing promises broke. |
| 96 replicas, 10 workers, four shards on etcd, seven hosts on 12 cores | 0.030 | 0.27 | 0.24 at 67 requests/s | Valid at 68% busy. 0 of 25,636 were bad, through a stockout, two waves and a killed controller. |
| 39 replicas, 4 workers, four shards on etcd, on shared cores | 0.024, 14 MB | 0.17, 28 MB | 0.21 at 80 requests/s | **Invalid,** with 47 late first tokens. It only counted packets. |

The third run's packets, in both directions, from the kernel's counters per socket. Its workers flushed every second token.

| Link | Packets/s | Links in the full run | In all |
| --- | --- | --- | --- |
| Worker and agent | 40, or an estimated 65 if every token is flushed | 8,700 | 350,000 to 570,000 |
| Worker and ledger server | 41 | 3,072 | 126,000 |
| Agent and controller | 4 | 7,200 | 29,000 |

The cluster's cores were about 1.5 times slower in [an earlier run](agents-full-scale.md), and a machine should pass at most 25,000 packets/s. So the estimates for a host of 4 cores are:

| Hosts | Each runs | Busy cores | Packets/s |
| --- | --- | --- | --- |
| 40 | 60 replicas | 2.2 to 2.7 | 9,000 to 15,000 |
| 52 | 5 workers and a generator | 1.6 to 2.4 | 9,000 to 14,000 |
| 6 | Two ledger servers and their stores | Up to 1.5 | 22,000 |
| 3 | A controller and a store member | Up to 1.2 | 10,000 |

Memory is under 3 GB per host. Hosts of 8 cores would need the same cores in all, and could exceed the packet limit.

These counts assume that workers [dial their cells only on evidence of conversations](../decisions/cell-windows.md). Before that change, the first 18 s
would have had 99,000 links, and three times the packets.

## The question for the full run

Each component holds its load alone. Do 2,400 replicas, 256 workers and four shards hold together, with no controller, agent or ledger above 0.6 of a core?
They need about 200 cores, so one machine cannot say. After the peak scenario's first 600 s, a wave takes 20% of every region, to time the relaunch.

## The run

Commit 651b7e6, seed 4101, on 101 shared virtual machines in one site, none selected: 6 cores for replicas, 5 for routers, and 4 for the control plane. It cost 150 core-hours.
Steal time was 10% on the median host, and over 55% on three. **It is invalid,** because one generator stalled for 98 s and the generators' p99 lag was 32 ms.

| | Measured | Target |
| --- | --- | --- |
| Bad per million in the first 600 s | **603**, of 2.9 million | 100 |
| The leading controller, over its term | **0.70 core**; standbys 0.37 and 0.46 | 0.6 |
| The busiest ledger, and the busiest sampled replica | 0.41 and 0.05 | 0.6 |
| 90% of a wave of 461 in all regions relaunched | **14.5 s**; half in 9 s | 5 s |
| Relative cost | 0.400 | |
| Promises | Both timing promises broke: 4.4% long gaps, and 12 late refusals. The other five held. | All |

- **One machine made the miss.** A router's host lost 62% of its CPU time. It had 1,718 of the 1,728 late first tokens and all 12 refusals, although it was only 27% busy.
  Static clients stay with their router. No bad request came from a reclaim: 759 streams of killed replicas paused for 0.33 s at the median, and 0.59 s at most.
- **So idle cores do not protect a host that loses most of its time.** That weakens the first remedy of [the peak run](peak-full-scale.md).
- **The relaunch took 3.5 times as long as on one quiet machine.** The leader's host lost 30% of its CPU time, and 70 of 508 launch calls met a stockout. Which of them mattered was not traced.
  The run predates 79e14d5, which accepts a controller's links in batches.
- **One member of the control store took 1.24 cores,** and the other two 0.12. Most of that was [the harness's own reads](../decisions/controller-limit.md#the-control-stores-busiest-member).
- After the traffic had ended, as 630 noticed machines expired, the leader lost its lease twice in 21 s. It had kept it through the scored run, apart from its injected death.

The steps of all 691 reclaims, in seconds:

| Step | Count | Limit | Half | 90% | Last |
| --- | --- | --- | --- | --- | --- |
| Notice to a replacement's launch | 601 | One API call | 6.3 | 12.8 | 59 |
| Launch to ready | 84 | 342 to 378, the scenario's load time | 358 | 372 | 378 |
| Death without notice to the next engine | 759 | A round trip | 0.08 | 0.16 | 0.42 |
