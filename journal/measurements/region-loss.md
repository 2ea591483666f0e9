# Lost routers, links and regions

All runs shared 32 cores with other work, so their timings are upper bounds. Load is the 1-minute load average at the start and the end of a run.

## Network namespaces

Unchanged processes ran on 18 hosts in 6 regions and 3 geographies, with round trips of 90 to 200 ms, mutual TLS, two etcd stores, and `deploy/haproxy.cfg` in each geography.
Clients without a transport sent 45 requests/s of 8 s each, 80% with IDs, to 21 replicas for a demand of 18. The first geography had the leading controller, the active ledger and both etcd leaders.
An independent checker read what the clients got. No run had a second completion, wrong text, a silent truncation, a slot launched twice or an untracked machine.

| Fault | Result | Load | Steal |
| --- | --- | --- | --- |
| One link between two geographies fails for 100 s | No bad first attempt in 7,708 requests. 0.3.0 failed over 1,100. | 62, 50 | 0.1% |
| One geography's routers are cut off from all but HAProxy | Their streams ended after 3.4 s. No request that was sent after 0.9 s got their error. The backups refused for capacity while the cut streams were retried. | 64, 86 | 0.0% |
| One geography is split off, with its HAProxy | Its routers were isolated after 2.8 s, and refused only IDs. | 35, 66 | 1.4% |
| The same, with the final `/readyz?ledger` | No bad first attempt in the other geographies during the split. First launch after 4.3 s. | 86, 97 | 0.2% |
| The first geography's core region loses power | First launch after 4.6 s, and none in that region. 0.3.0 took 8.5 to 10.1 s. | 65, 64 | 0.1% |
| The same, in a run whose client stalled for up to 5 s | First launch after 5.1 s, which misses the target. | 62, 125 | 1.7% |
| Two regions of one cloud lose power, among them that one | Six launches after 4.1 to 4.2 s, all elsewhere. | 125, 36 | 0.1% |
| The core region again, with the final code | First launch after 4.0 s, elsewhere. | 46, 59 | 2.4% |
| That geography is split off for 330 s, with its clients and no backups | A standby led after 6.0 s and launched after 6.2 s. Why it was slower than in the short split is not known. 5,264 requests with IDs were refused, from 2.7 s on. | 29, 59 | 1.9% |
| Every process restarts in turn | No bad first attempt in 12,777 requests. | 60, 28 | 0.6% |

## One router is cut off from clients with a transport

`examples/short/world.yaml` with `resuming_share: 1` and static clients. A router lost everything, then only the ledger, then only the replicas, for 20 s each.

| Run | Result | Load | Steal |
| --- | --- | --- | --- |
| Invalid: the generator stalled for 64 s | 768 of 2,953 requests were bad. One connection closed without a response, when the router closed its listener. The checkers now expect that of a router that is cut off. | 100, 182 | 3.0% |
| Valid | The routers were isolated after 2.9, 2.4 and 2.4 s. 6 of 2,953 requests were bad, no stream was interrupted, and the longest reconnect gap was 1.5 s. Every promise held. | 40, 60 | 0.1% |

## A paused router, a failed link and a lost region

The 12-region world at `--stream-scale 0.05 --fleet-scale 0.05 --store etcd`: 31 replicas, 61 requests/s and weighted clients for 540 s. A router pauses at 30 s, the link between two geographies
fails from 90 to 190 s, and a region vanishes at 240 s. A lost router may cost 5 s of its arrivals with resuming clients, and 13 s without.

| Clients and code | Valid | Cost of each lost router | Bad between events | Work amplification | Violated | Load | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Resuming, before standby ledgers forwarded | No | 3.8, 4.4 s | 282 | 1.011 | `smooth_streams` | 47, 64 | 0.1% |
| Resuming | No | 3.5, 5.1 s | 8 | 1.003 | Both timing promises, and `one_completion` by a wrong expectation of usage, since corrected | 35, 91 | 0.8% |
| Resuming, through a load of 180 | No | 4.2, 16.3 s | 1,495 | 1.003 | Both timing promises | About 60, 41 | 0.8% |
| Resuming, final | Yes | 3.6, 4.5 s | 0 | 1.003 | `smooth_streams` | 33, 29 | 0.4% |
| Plain, through a load of 180 | No | 11.7, 12.3 s | 1,417 | 1.006 | Both timing promises | 81, 143 | 1.6% |
| Plain, final | Yes | 11.1, 11.5 s | 26 | 1.006 | `smooth_streams` | 29, 35 | 1.8% |

In the final run with resuming clients, 6.4% of the streams had a gap over 250 ms. The checker attributes 1,944 long gaps to stalls of the traffic generator, and 115 to workers.
No stream that had begun failed, except 38 whose duplicate completed first.

With plain clients, 3.6% of the streams had such a gap, and 26 requests were refused more than 10 s after the region's loss, which misses the target of none. Both runs had 26.
The next section has the causes.

## The causes of those misses

- **Long gaps** were the traffic generators' own. They replaced their progress file on the event loop, and a busy disk blocked that for up to 0.74 s. Both generators stalled together, with 0.01 s of CPU time,
  while no router did. A thread now writes the records.
- **Streams that lost to their duplicate.** Of 39, 37 had their duplicate on the other side of the failed link. [Claims are per ledger server](../decisions/ledger-forwarding.md), so both sides generated, and the later commit was refused.
  In all but one the original won, and every such ID completed. This remains. The other two had lost their claim with their router. A reattached stream now takes the claim over.
- **Refusals with plain clients** are a real shortage. The lost router's clients time out together after 10 s, and start again. At a fleet scale of 0.3, open streams then rose to 3,378 on replicas rated for 3,220.
  36 requests were refused 10 to 18 s after the loss, and none later.
- **The first launch after a split** came after 4.0, 4.2, 4.2 and 4.4 s in four more runs, at a load of about 40. The 6.2 s did not recur, and a split of 330 s gave 4.3 s. The ledger's store needed 1.8 to 3.3 s for its election in these runs,
  with 200 ms between the surviving members, so repeated split votes in the control store could explain it. That was not verified.

| Clients | Fleet scale | Cores | Valid | Cost of each lost router | Bad between events | Amplification | Gaps over 250 ms | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Resuming, before these fixes | 0.05 | Shared | Yes | 3.8, 4.4 s | 1 | 1.003 | 2.35% | `smooth_streams` |
| Plain, before these fixes | 0.05 | 6 reserved | Yes | 11.1, 12.1 s | 41 | 1.006 | 2.99% | `smooth_streams` |
| Plain, the region's loss alone, for 90 s | 0.3 | 12 reserved | Yes | 10.9 s | 36 | 1.010 | 0.47% | None |
| Resuming | 0.5 | 18 reserved, 86% busy | No: generators lagged by 50 ms | 3.6, 4.7 s | 356 | 1.003 | 8.23% | Both timing promises |
| Resuming | 0.1 | 12 reserved for this row and the next, 88% busy | No: 46 ms | 3.8, 4.2 s | 0 | 1.003 | 5.99% | `smooth_streams` |
| Plain | 0.1 | The same | No: 44 ms | 10.6, 11.1 s | 23 | 1.005 | 5.49% | `smooth_streams` |

None of the whole runs after these fixes was valid. At a scale of 0.1 the checker attributes nearly all long gaps without a fault to the generators, and the 23 bad requests had late first tokens.
No first attempt was refused there. With resuming clients, 72 streams failed, each with an ID that another response completed.

At a scale of 0.5, the first launch came 3.0 s after the loss. 351 of the 356 bad requests were late first tokens, which the checker attributes to stalled generators. Two IDs were committed just before both their router and their replica died.
452 streams failed whose ID another response completed.

## With receipts and forwarded claims

The whole scenario, at `--stream-scale 0.05 --store etcd`. The two valid runs were simultaneous, with `harness.router_niceness=-10`.

| Clients | Fleet scale | Reserved cores | Steal | Valid | Cost of each lost router | Bad between events | Amplification | Duplicates that failed after output | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Resuming, before both changes | 0.15 | 10 | 11% | No: generators lagged by 33 ms | 3.6, 4.4 s | 0 | 1.003 | 130 in 98,728 requests | `smooth_streams` |
| Resuming | 0.1 | 10 | 21% | No: 42 ms | 3.6, 2.7 s | 3 | 1.001 | 4 in 65,641 | `smooth_streams` |
| Plain | 0.1 | 10 | 23% | No: 35 ms | 11.2, 11.1 s | 0 | 1.004 | 5 in 65,641 | `smooth_streams` |
| Resuming | 0.05 | 6 | 1.8% | Yes | 3.6, 3.7 s | 0 | 1.001 | 3 in 32,905 | None |
| Plain | 0.05 | 6 | 1.8% | Yes | 10.9, 12.0 s | 0 | 1.004 | 2 in 32,905 | None |

The valid runs meet every target but one: three streams of resuming clients began, and ended with an error. Each was a duplicate whose original completed.
By their times, one original was a slow reader that left its receipt unread for longer than its claim lasts. One duplicate's claim missed its wait, 10 s into the partition.
The third arrived between the original's router dying and its reconnect taking the claim. A ledger that kept a lost worker's resumable claims for a few seconds would narrow that gap. It was not built.

Behind the forwarding standby, the median first token took 0.40 s instead of 0.22 s, in both runs at 0.1.

### The failed link in network namespaces

The store's leader and the standby are up to 200 ms apart there. "Events" are `request_in_progress` errors that came after output in the cut-off geography, of all such errors there.

| Claims' verdicts | Cores | Bad first attempts | Median first token with an ID | Events |
| --- | --- | --- | --- | --- |
| Read in a loop | 5 reserved, 4.9% steal | 0 of 7,606 | 1.23 s, which is the wait's end | 85 of 140 |
| Watched | Shared, with a load of 66 to 93, and 737 stalls of the client | **293** of 7,582: 290 refused for capacity in the 40 s after the cut | 1.09 s | 8 of 142 |
| Watched | 5 reserved, 0.3% steal | 0 of 7,584 | 0.98 s | 3 of 117 |

I take the refusals for a lack of CPU time, because the run on reserved cores had none. That was not verified further.
The other seven scenarios and both single-fault scripts ran once each on shared cores, at loads of 39 to 155, and their checkers found no violation.
At those loads, the first launch came 4.5 and 4.8 s after a power loss, and 7.2 s after a split, which misses the 5 s.
