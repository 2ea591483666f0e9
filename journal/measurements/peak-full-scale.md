# The peak scenario with 128 workers

## The question

0.3.0 [missed its target](peak-0.3.0.md) with 64 workers, because two routers lost CPU time and had no slack. Do twice the workers, and a flush interval
that leaves room for a stall of 150 ms, hold 10 bad requests per million and both timing promises on machines that nobody selected?
One machine cannot say: its processes all lose CPU time together, and the run needs about 150 cores.

The first run plays only 180 s, because the load is at its peak from the start.

## Run 1

Commit 4f7a86e, seed 1101, on 53 shared AMD EPYC virtual machines in four sites with real delays. 32 had a router of four workers and three generators,
and 18 had about 35 replicas, on 8 cores each. It cost 51 core-hours. Steal time was 11% on the median host and 45% on the worst.

**It missed: 380 bad per million of 4.4 million, all late first tokens, at a relative cost of 0.416. It is also invalid,** because four generators stalled,
and their p99 lag was 30 ms. 12.4% of the streams had a gap over 250 ms, and 1,143 requests waited past the target. The other five promises held.
Nothing was refused, where 0.3.0 refused 4,046.

## Where the time goes

### A request

Complete first attempts, in seconds. The limit counts what the simulated engine and the distance need: a local round trip, 0.2 s and the prompt for the first token,
30 tokens/s, and one round trip to the ledger, weighted by the clients' geographies.

| Phase | Limit | Typical | Slowest 1% by first token | Slowest 1% by end |
| --- | --- | --- | --- | --- |
| In the generator | 0 | 0.001 | 0.039 | 0.018 |
| Client to agent | 0.001 | 0.019 | 0.244 | 0.131 |
| Agent's and engine's queues | 0 | 0.000 | 0.016 | 0.009 |
| Prefill | 0.207 | 0.208 | 0.279 | 0.226 |
| First token to client | 0.001 | 0.025 | 0.282 | 0.091 |
| Generation | 4.933 | 4.953 | 7.669 | 7.779 |
| Last token to end marker | 0.066 | 0.258 | 0.401 | 1.029 |
| **Time to first token** | **0.21** | **0.27** | **0.86** | |
| **Whole answer** | **5.21** | **5.44** | | |

So the typical request is within 1.3 times its limit to the first token, and 1.05 to the end. The marker is the only typical phase beyond twice its limit by much time:
it waits for a flush, for the worker's next frame to the ledger, and for the ledger's batch. Clients do not notice, since a good request may lose 2 s.

### The steps of a reclaim

A wave took 18 replicas with a notice of 30 s. The long tail is the time from 90% to the last.

| Step | Count | Limit | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Notice to a replacement's launch | 18 | One API call | 0 | 9.2 | 13.7 | The first notices came at 30 to 40 s, and the policy launched nothing for them until 45 s. Then it bought ahead. |
| Handover: until the next engine has the stream | 66 | A round trip | 0.04 | 0.11 | 0.35 | Not traced |
| Handover: the client's pause | 66 | 0.21 | 0.29 | 0.38 | 0.61 | The same |

No launch became ready within this run. [The run of four times the fleet](four-times-sizing.md) has that step.

### The machines

Shares of each process's time. Disk waits were under 0.3% on every host.

| Role | Processes | Cores | Computing | In the kernel, mostly sending | Waiting for a CPU | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Router worker | 128 | 69 | 27% | 28% | 4% | 41% |
| Replica: agent and simulated engine | 619 | 86 | 13% | 1% | 28% | 58% |
| Generator | 96 | 43 | 34% | 11% | 8% | 47% |
| Ledger | 3 | 0.9 | 25% | 6% | 12% | 58% |
| Controller | 3 | 0.5 | 15% | 2% | 6% | 77% |

The routers' limit is their sends. One costs up to 12 µs here. 200,000 streams need 4 per second for gaps of 250 ms, which is 10 cores, and 10 per second to leave room for a stall
of 150 ms, which is 24. Workers sent about 15 per second and took 69 cores: 2.8 ms per request, where 0.3.0 took 1.9 ms with a longer interval.
A replica took 3.4 ms per request, against 1.8 ms. **The shorter interval bought room for stalls with CPU time, and on these machines that is also what they lack.**

### Why the last ones were last

They ran on slower machines. Long gaps follow a host's steal time, and hardly anything else:

| Router's host | Steal time | Its workers' stalls over 150 ms | Long gaps that its workers and generators caused |
| --- | --- | --- | --- |
| The five quietest | 1 to 4% | 0 | 59 |
| us-east-4 | 30% | 1 | 7,087 |
| europe-5 | 30% | 30 | 42,353 |
| us-west-4 | 45% | 75 | 105,737 |

- The causes of the 558,000 long gaps were a worker (36%), an agent (34%) and a generator (30%). Five of the 18 replica hosts, those with about 20% of steal time or more, had 97% of the agents' share.
  So two thirds came from simulated processes that share a host, as real clients and replicas would not. That explains them, and excuses none.
- Generators caused 98% of the late first tokens. On most hosts, one of the three stalled two to three times as long as the others.
  It was always the last one, which suggests that its CPU also served the network. [The hosts' records confirm that](../decisions/simulation-cost.md#what-made-runs-invalid).
- Workers had 205 stalls over 150 ms. One delays all 1,560 streams of its worker, so the promise's 1% allows about 29 in such a run, with none elsewhere.
  A third of those stalls was the worker's own CPU time.

## What stands in the way

A host that loses a third of its CPU time, under processes that need 55% of it, has nothing left. Three remedies remain, and none is measured:
hosts that are about 35% busy, which doubles a run's cost; a cheaper flush in the agent and in the generator; and clients that leave a slow router, which this scenario's do not.

## Run 2

The question is the same, for the whole scenario. Since run 1, a frame carries three flushes, which halves the links' packets, and generators no longer share a CPU with the network.
Routers avoid replicas that stall. [The same changes](agents-full-scale.md#run-4) took coding agents' traffic from 51,652 to 290 bad per million, and most of what remained there came from routers' faults, which this scenario lacks.

The run has 156 workers and two ledger shards. Its replicas have 28 hosts, about 22 on each, which should leave them half idle. That makes 73 hosts and 560 cores.

### Result

Commit b0bec7f, seed 1102, none of the machines selected. It cost 285 core-hours. Steal time was 4% on the median host and 33% on the worst, against 11% and 45% in run 1.

**It is valid, and had 0.84 bad requests per million at a relative cost of 0.394:** 31 of 36.8 million, all late first tokens. The target is 10 at 0.40.
Nothing was refused, every request completed, and none of the 163 reclaims made a request bad. 22 of the 31 came from one stall of one router's host.

**But the target also needs every promise, and both timing promises broke.** 1.7% of the streams had a gap over 250 ms, where 1% may. Four admitted requests got their first token after 1.75 to 1.83 s.
The other promises held. 43 duplicates began and then got an error because their ID had completed. No second run was made, since the cause of the gaps is not fixed.

| Host | Steal time: mean, and peak over 5 s | Long gaps that its processes caused |
| --- | --- | --- |
| Replicas, europe-2 | 22%, 65% | 198,000 |
| Replicas, asia-6 | 16%, 62% | 144,000 |
| Router, us-west-10 | 7%, 61% | 63,000 |
| Router, europe-5 | 33%, 57% | 54,000 |
| The other 69 | | 185,000 |

Without the first two hosts, 0.8% of the streams would have had a long gap. Their 22 simulated replicas each shared eight cores, as real ones would not. That explains the gaps, and excuses none.

**Wrong guess:** I sized the replicas' hosts to be half idle, and they were. But a half idle host that loses 60% of its CPU time for seconds has nothing left. Run 1 had suggested 35% busy, and I took fewer hosts to save cost.

| Pause of a stream, in seconds | Count | Half | 99% | Last |
| --- | --- | --- | --- | --- |
| Handed over | 813 | 0.24 | 0.56 | 1.0 |
| Its replica was killed | 3,902 | 0.36 | 0.62 | 0.79 |
| Its replica hung | 1,105 | 1.3 | 1.6 | 1.7 |

The first token took 0.245 s at the median and 0.46 s at p99, where the limit is 0.21. Work amplification was 1.0002.
Workers took 71 cores, replicas 98 and generators 37. The busiest ledger took 0.55 of a core, and the busiest controller 0.23 and 172 MB.
