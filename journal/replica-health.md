# When to replace a replica

## Problem

A reclaim without notice must be replaced before a lagging listing admits it. A partitioned region, a 60 s hang or a
stalled controller must replace nothing: a successor takes 6 minutes to load, and terminating a serving replica
spreads an outage. All of these first look like an agent that stopped reporting.

## Decision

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

## Cost of a pass

Each pass visits every record, which keeps it free of incremental state. With over 2,000 replicas
(`benchmarks/controller_scale.py`, on a heavily shared host, runs not interleaved):

| Version | Pass p50 | Pass p99 | Notice to launch, p99 |
| --- | --- | --- | --- |
| A list of all (record, agent) pairs, scanned twice | 24, 31, 25 ms | 127, 136, 67 ms | 753, 1,248, 643 ms |
| One scan that keeps only the suspect replicas | 23, 22, 16 ms | 38, 37, 33 ms | 721, 619, 853 ms |

The gain is in the tail, probably from fewer garbage collections. Most of the median delay of about 270 ms is the
store's round trip and the wait for the batch in flight.
