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
