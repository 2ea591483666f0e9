# When to replace a replica

## Problem

A reclaim without notice must be replaced before a lagging listing admits it. A partitioned region, a 60 s hang or a
stalled controller must replace nothing: a successor takes 6 minutes to load, and terminating a serving replica
spreads an outage. All of these first look like an agent that stopped reporting.

## First decision: wait before buying

Starting a successor and terminating a machine are separate decisions. A wrong successor costs a few minutes of one
machine, so a link closed by the agent's end is enough after 3 s. Silence needs 90 s and a token from a rate limit.
Termination needs the market's word, or 300 s of silence while other agents of the region were reporting.

| Option | Why not |
| --- | --- |
| Wait for the listing | Up to 20 s of lag plus the listing interval, on every reclaim without notice. |
| Replace after any silence of a few seconds | A partition of one region relaunches all of it. |
| Hand silent replicas to the policy as `needs_replacement` | The policy retires them once a successor is ready, which terminates a healthy replica that is only cut off. They are hidden from it instead. |
| Terminate after 300 s of silence, if any agent of the region reports | When a long partition ends, the first agent to reconnect condemns all the others. The 300 s now start when the region does. |

## A failure found by accident

The scale benchmark models each pass as a pause of the controller, and the fake agents closed their links on any
pause. Under the profiler, that run made 14,306 launch calls for a fleet of about 2,300, and terminated about 11,000 machines:
agents that missed three reconnections counted as lost, returned, and made their successors surplus. The fake was
wrong, since real links survive 4 s, but the hazard is real: after a longer stall, 2,000 agents close their links and
return over several seconds. Closed links are now not trusted while any agent is reconnecting, nor while under a
quarter of the agents report.

## Second decision: buy at once, and limit only termination

The first decision broke the floor. An independent check hung two clouds' engines, and status stayed `healthy` in 40
of 40 samples, because an agent that reported `ready` counted whatever its speed. Pausing one cloud's agents and then
another's missed the floor for 259 s: the 90 s wait and the limit of 5% per 2 minutes applied to buying too. And
machines that died while no controller ran had left the listings, so 82 `ready` records had no machine 270 s later.

The mistake was to price a needless successor (minutes of one machine) like a needless termination. Now a replica that
is hung or silent for 5 s stops counting. `python -m experiments.replica_health` runs the real controller in simulated
time; the same script was run on the previous release. It is deterministic, so there is one run of each.

| Case | Before | After |
| --- | --- | --- |
| 40 of 60 engines hang: time until every successor is launched | 1,364 s | 5.5 s |
| 40 of 60 agents go silent: the same | 718 s | 5.5 s |
| One of three regions never loads: its machines in 20 minutes, at a floor of 2 | 14 | 5 |
| One region ends its machines after 20 s | 61 | 11 |
| All regions do | 240 | 39 |

The price is that a regional partition, or a hang of a few minutes, now buys successors that turn out to be surplus.
Three guards keep a fault of the controller itself from buying a second fleet: silence is measured from its own last
stall; it waits up to 20 s while agents reconnect; and with under a quarter of the agents reporting, it believes the
routers' count. Refusing to buy whenever few agents report was rejected: an upgrade, in which no old agent can link,
looks just like that.

The first version of this flapped: two replicas that were silent or hung for 10 s in every 20 got successors each time,
which were cancelled when they returned: 60 launches in 10 minutes, against 2 now. An agent that has returned once now gets 40 s,
and a replica that has hung stays uncounted until it has generated for 15 s.

| Option | Why not |
| --- | --- |
| Close a record that listings omit | One bad listing would leave running machines untracked. The record goes through `terminating` instead, which needs a silent agent too, and the market then confirms. |
| A provider call that describes one machine | It would break providers written for the documented interface. |
| Terminate a hung replica at once | A hang that ends within a load time gives the capacity back sooner than its successor. |
| Replace every replica below half of the rated speed | With a wrong rating it replaces the fleet forever. The threshold is now relative to the fleet. |
| A longer fixed drain timeout | Any figure cuts some answer. The drain follows the engine's progress, with a backstop of 6 hours. |

## Machines that never become ready

Failures are kept per revision and zone, so a broken revision does not close zones to the one that serves. One failure
only closes its zone for 30 s, because 0.2% of boots fail anyway. A spot machine that ends unannounced while loading may
have been reclaimed, so a batch of those counts once, and not against on-demand.

With nowhere else to go there is a trade-off. A single probe is cheap, but recovery then takes two load times; launching
everything takes one. Launching everything in each round bought 57 machines in the last case above. Counting spot
failures against a revision that already fails gave 52, and a probe first from the fourth round on gave 39.

Engines that fail once and restart showed another loss: each was replaced at once, its successor failed the same way,
and the fleet multiplied. They now count again while every offering fails.

## Cost of a pass

Each pass visits every record, which keeps it free of incremental state. With over 2,000 replicas
(`benchmarks/controller_scale.py`, on a heavily shared host, runs not interleaved):

| Version | Pass p50 | Pass p99 | Notice to launch, p99 |
| --- | --- | --- | --- |
| A list of all (record, agent) pairs, scanned twice | 24, 31, 25 ms | 127, 136, 67 ms | 753, 1,248, 643 ms |
| One scan that keeps only the suspect replicas | 23, 22, 16 ms | 38, 37, 33 ms | 721, 619, 853 ms |

The gain is in the tail, probably from fewer garbage collections. Most of the median delay of about 270 ms is the
store's round trip and the wait for the batch in flight.

With the second decision and the same release's larger policy, alternating with the previous release on a loaded host,
the median pass took 18, 27 and 20 ms against 14, 19 and 13 ms. Notice to launch did not change at the median (250 ms).
