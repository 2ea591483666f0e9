# How a router that is cut off gets out of the way

## The problem

A router that lost its replicas or the ledger kept its clients.

- In a partition of one geography for 330 s, 5,364 requests with IDs failed. For the first 5.5 s they were still admitted, and 219 answers were generated whole and then discarded (regions-4).
- Behind nginx, about one request in eight met the router without replicas on all three attempts (callers-6).

A router cannot tell from its own links whether the fault is its own. In a shortage of the whole service, a closed listener would replace the documented 503 with `Retry-After` by a failed connection.

## Options

| Option | Result |
| --- | --- |
| Fail `/readyz` without the ledger | Requests without an ID, which that router serves, would get `no_routers` wherever the balancer is cut off with it. Not built. |
| Close the listener whenever no replica is linked | Wrong in a shortage. It was rejected in 0.3.0 for that reason. |
| Close it if nothing outside the region answers | Misses the case of callers-6, in which only the agents are cut off. Both sides of a split would close. Not built. |
| Let controllers decide | They may be on the other side. Not built. |
| Ask the other routers and the controllers | Chosen. |

`is_own_outage` has two rules.

1. A peer has served throughout 1.5 s of this router's outage. The peer reports its uptime, and the rule takes the overlap. Comparing only the current states would isolate the slower
   router at the start and at the end of every outage of the whole service.
2. The silent peers outnumber the rest, and include a router. The highest address breaks a tie, so one side of every split in two still refuses with `Retry-After`. The test tries every split of up to six processes.

Only a router with an outage sends probes, one per peer every 0.8 s. In an outage of the whole service that is quadratic: with 50 routers, each supervisor makes and answers about 60 TLS handshakes per second.
That was not measured.

An isolated worker overrules the decision as soon as it has a link again. So there is no hold time, and a flapping network never keeps a router closed that could serve.

## HAProxy

A second backend takes the requests with an ID, and checks `/readyz?ledger`. If none of its servers passes, they go to the first backend, whose routers refuse with the real cause.

**Wrong first version.** The check failed as soon as no ledger server answered. The reasoning was that a balancer sees every router, and so needs no evidence. But a split that cuts off the active ledger
fails that check on every reachable router during the failover, while the unreachable backups still count as up for 2 s more. HAProxy then sent requests into the partition.

| `/readyz?ledger` fails | `no_routers` or a cut connection in a split | Of these, on the side with the quorum |
| --- | --- | --- |
| After 0.6 s without a server | 65 | 30 |
| Once isolated, or after 5 s; `fastinter 100ms` | 0 | 0 |

One run each, at 45 requests/s on 18 network namespaces. [The measurements](../measurements/region-loss.md) have the method and the other runs.

## Clients with a transport

A stream that waits for its commit at an isolated router is cut, and commits the same token elsewhere. A stream that still gets tokens stays, because the ledger may return before its end.
Releasing at the first silence of the ledger was rejected: a failover of 2 s at 25,000 requests/s would make 50,000 clients reconnect for nothing.

## What it costs

- An isolated router ends its streams after about 3 s. Before, they waited for `stall_timeout_s`, 8 s, and survived an outage shorter than that.
- A firewall that hides the routers' admin ports from each other can make an outage of the whole service look like a split.
- In a split in three, every side may be the smaller one.
- A router on the larger side that reaches no replica and no router that has one stays open.
- Behind a TCP proxy, a router that lacks only the ledger keeps its share of the connections, because it still serves requests without an ID.
