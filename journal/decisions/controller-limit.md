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

## The cost per agent

`python -m benchmarks.scale.controller_load` repeats the prototype's method on the current code, with demand reports from 128 routers of 4 workers.
At 4,900 replicas on reserved cores, the leader took 0.65 core, above the target of 0.6. Each change by itself, as the cores of the leader and the standby at 2,000 replicas
and 256 workers. All four ran at the same time, once, at a load average of 40 to 80 on 32 cores.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Links share their heartbeat timers, in every role | 0.312, 0.258 | 0.294, 0.234 | Yes |
| The loop polls every 20 ms while it has 300 agents or more | 0.294, 0.234 | 0.268, 0.222 | No |
| A garbage collection threshold of 50,000 | Standby 0.234 | 0.238 | No |

Polling every 10 ms had gained nothing at 4,900 replicas on busy cores (0.68 with and without), where the loop already finds several events per poll.
The profile then had 23% in heartbeats, 20% in reports, 17% in building the status, 15% in passes and 8% in the observer. Every controller samples its history
from the status of all the others, so from 1,000 slots a controller now reuses its own view for a second. Heartbeats stay at one per second: at one per two, a
stall of 2 s could make all agents reconnect.

The first version of that reuse also kept the counts of agents, which the leader compares with its own. In a shrinking fleet, a standby would thus have seemed to reach more. They are now always current.

Batched polls were removed after three runs on overloaded cores had store timeouts with them, and one had none without. That was probably a wrong guess: later runs without them had timeouts too.
Their gain was small, and they block the thread, so they stayed out.

Results on reserved cores, one run each. The last three rows still had batched polls, and not yet [batched accepts](../bugs/controller/scale-leader-steps-down-in-wave.md). The final code was not measured there.

| Case | Leader's cores | Standby's | Other |
| --- | --- | --- | --- |
| 4,900 replicas, before these changes | 0.65 | 0.55 | It kept its term through a wave, which `max_replicas` left no room to replace. |
| 4,900 replicas | 0.59 | 0.51 | |
| 2,000 replicas | 0.25 | 0.23 | |
| The same, in a wave of 40% in 36 regions | **0.95** for 5 s, then 0.60 for 35 s | 0.69, then 0.30 | 90% relaunched in 4.0 s, in one term |

So the target of 0.6 core holds in a steady state at 2,000, is borderline at 5,000, and is **missed** during a wave. On overloaded cores, runs at 4,900 lost the lease repeatedly, before and after these changes.
