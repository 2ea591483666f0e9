# The largest fleet of one service

**Problem.** One event loop holds a controller's links to all agents, its lease and its passes. Past its limit, store calls time out, leaders
change and needless machines are launched, while status is `healthy`. A model's prototype measured this on 03726a1, with two real controllers,
one etcd member and fake agents, over mutual TLS on loopback:

| Replicas | 2,000 | 5,000 | 7,500 | 10,000 |
| --- | --- | --- | --- | --- |
| Leader's cores | 0.25-0.32 | 0.60-0.66 | 0.90 | 0.99 |
| Lease | Held | Held | Five new terms in the 45 s of a wave | Ten terms in 101 s without a fault, and 896 needless machines |

| Option | Result |
| --- | --- |
| A warning, or `degraded` while leaders change | It comes in the wave, when the operator can no longer split the service. |
| Refuse `max_replicas` above 7,000, which leaves a fleet of 5,000 room for a wave | Demand could then fill all 7,000, and no wave was measured between 5,000 and 7,500. |
| **Refuse `max_replicas` above 5,000** | Chosen. It is the largest fleet that kept its lease through a wave. |
| Move the agents' links into child processes, and the lease into a thread | The real remedy, and not built. At 5,000, heartbeats and reports are 35% of the profile's samples, and passes 15%. |

**Cost.** A configuration that used a huge `max_replicas` as "no cap" must lower it. A service that needs room for a wave of 40% has about
3,500 replicas at most. The offline simulator has no controller, so it has no such limit.
