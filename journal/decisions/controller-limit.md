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

## A leader with half of its CPU time

In [the run of four times the fleet](../measurements/four-times-sizing.md), the relaunch took 14.5 s, and two leaders lost their leases. Their hosts had lost 30 to 57% of their CPU time.
`controller_load --halve-cpu-time` reproduces both, with a busy loop on each controller's core. At 2,400 replicas, one run relaunched 90% in 12.8 s. Another, with more steal time, took 50 s and had five terms.

**The lease.** Every `await` takes an iteration of the event loop, and in a wave an iteration lasts 0.3 to 0.7 s. A renewal opened a gRPC stream, which takes several iterations before the request is even sent,
and the next renewal waited for the reply. So a lease expired while the same leader's transactions succeeded. `benchmarks.scale.lease_lag` blocks every iteration for 10 s, on a real etcd. Each row is one run, and includes the rows above it.

| Change | Longest iteration that kept the term | Shortest that lost it |
| --- | --- | --- |
| None | 0.15 s | 0.25 s |
| No renewal waits for the previous reply | 0.15 s | 0.25 s |
| A timer starts the renewals, as unary calls that need no search for a route | 0.35 s | 0.5 s |
| The loop's own delay does not count toward "the store is unreachable" | 0.5 s | 0.7 s |

**The relaunch.** The decisions took 3 s, and the rest was the wait for the store and the calls. Three changes were measured only together. Passes take a fifth of the time instead of half.
A write that a launch waits for goes before the notices and confirmations. And a region gets 12 concurrent terminations, where 630 at once had each opened a TLS connection, just before the second lease was lost.

These runs were on reserved cores, with those three changes and the second row of the lease's table. **Only one row has the final lease code.** The machine was slower than for the tables above, with its other cores overloaded.

| Replicas | CPU time | Leader's cores, steady | In the wave's first 5 s | 90% relaunched | Leader changes |
| --- | --- | --- | --- | --- | --- |
| 2,000, two runs | All | 0.40, 0.36 | **0.98, 0.97** | 4.1, 3.3 s | 0, 0 |
| 4,900, three runs | All | **0.72, 0.72, 0.74** | Not run | | 0, 0, 0 |
| 2,000 | Half | 0.37 | 0.50 | **11.6 s** | **1** |
| 2,800 | Half | 0.45 | 0.50 | **15.7 s** | **1** |
| 2,000, with the final lease code, on a faster machine | Half | 0.29 | 0.50 | **6.1 s** | 0 |
| 2,000, with links on a second thread | Half | 0.38 | 0.59 | 6.2 s | 0 |
| 2,800, the same | Half | 0.58 | 0.56 | 14.8 s | 2 |

So the target of 0.6 core is **missed** at 4,900, and no gain in the relaunch is shown: it took 4.0 s before. With half of a core, no run reached 5 s.
The one with the final code also launched 934 machines for 792 notices, where the others at 2,000 launched 811 to 829. That was not traced.
The steady load takes up to 0.37 of that half, and 800 launches with their handshakes take about 3 s of CPU time. Links are about half of the steady profile, passes a quarter, and the status a tenth.

| Rejected | Why |
| --- | --- |
| Links on a second thread (`experiments/link_thread`) | The median lag at 2,800 fell from 73 to 9 ms, but it lost its lease too. Two threads also get a larger share beside a busy loop, which a hypervisor would not give them. And a SIGHUP would change the TLS context during a handshake. |
| A heartbeat in reply to each report, while the connection's state is in the CPU's cache | The standby took 0.371 core with it, and 0.367 without. |

Links in a child process remain the remedy for both misses, because they would run on another core.

## The control store's busiest member

One member took 1.24 cores in that run, and the others 0.12. I had guessed that routers watch too much. All clients do use the leading member, by design, but most of the load was the harness's:
each of its 101 hosts read all 2,500 slot records every second, in case an event needed a target. `benchmarks.scale.store_clients` gives 1.23 cores for those reads, and 0.27 to 0.38 for the idle watches of 52 routers, on busy shared cores.
A host now reads the records only before such an event. During the start, the hosts together now poll the status as often as one would.

Watches that ping at the same instants and share one read cut their load by about a quarter: 0.25, 0.19 and 0.24 core, against 0.36, 0.27 and 0.31. That was not kept, because 3 or 4 of 208 new watches timed out in each run.
Probably etcd drops a progress request for a watch that it has not yet synchronized, and the first ping came that early.
