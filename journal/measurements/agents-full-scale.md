# Coding agents' traffic at full scale

## The question

Does a service of about 600 replicas and 128 router workers serve 25,000 turns/s of conversations through reclaims and a
router's death, and where does the time go?

One machine of 32 cores cannot say. A tenth of the fleet needed 19 of its cores, and the whole needs about 200.
That run also shared its cores with other work, so it was invalid, and was stopped at 460 s. It still showed three faults:

- Workers kept 12 KB for each completed resumable stream: 42 MB grew to 630 MB.
- Replicas that waited for a CPU fell silent, and routers moved their streams 52,525 times. Each move missed the cache.
  The cached share fell from 0.81 to 0.51, and 60% of the requests were refused until the end.
- The controller launched 30 machines in 5 s for replicas that were only silent, and retired 22 in the next 8 s.

Whether that collapse also happens on machines of their own, and whether the herding of 64 and more workers is gone, needs
the full size. The first run plays only the first 720 s: the ramp, two waves, and the deaths of a controller and a router.

## Run 1: a collapse

Commit 16ac795, seed 3101. 57 shared AMD EPYC virtual machines, none selected, in four sites with real delays: 32 routers of four workers
with their generators, and 22 hosts of replicas, each of 8 cores. It cost 136 core-hours.

**72% of the scored requests were bad, at a relative cost of 0.655, and the run is invalid.** Seven hosts' generators ran out of descriptors.
No ID completed twice and no text was wrong. Both timing promises broke, and so did the clauses of promise 1 that require a reconnecting client to finish.

| Time, s | Turns/s | Bad | Cached share | What happened |
| --- | --- | --- | --- | --- |
| 20 | 6,500 | 0.1% | 0.46 | |
| 100 | 11,900 | 4% | 0.69 | Clients got no response head within 1.75 s, and tried another router. |
| 200 | 18,300 | 37% | 0.79 | The same, and 1,300 reconnects/s from silent streams |
| 230 | 20,400 | 78% | 0.73 | Silent links moved 32,000 streams in 20 s. Each move missed the cache. |
| 300 to 720 | 25,000 | 72% | 0.60 to 0.65 | Half of the requests were refused, with at least 555 replicas ready. |

### Where the time went

Complete first attempts, in seconds. The limit is what the simulated engine and the distance need: 0.2 s to the first token, 30 tokens/s,
and one round trip to the ledger (0 to 0.16 s).

| Phase | Limit | Typical | Slowest 1% by first token |
| --- | --- | --- | --- |
| In the generator | 0 | 0.002 | 17.7 |
| Client to agent | 0.002 | 0.077 | 14.7 |
| Agent's queue | 0 | 0.067 | 0.28 |
| Engine's queue | 0 | 0.447 | 0.43 |
| Prefill | 0.202 | 0.209 | 0.25 |
| First token to client | 0.002 | 0.067 | 11.3 |
| Generation | 4.3 | 4.32 | 7.15 |
| End marker to client | 0.07 | 0.336 | 7.4 |

| Role | Processes | Cores | Computing | In the kernel | Waiting for a CPU | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Router worker | 122 | 75 | 50% | 11% | 7% | 31% |
| Replica | 735 | 96 | 11% | 2% | 19% | 68% |
| Generator | 92 | 43 | 39% | 8% | 24% | 30% |
| Ledger | 3 | 0.9 | 23% | 6% | 11% | 59% |
| Controller | 3 | 0.7 | 19% | 3% | 9% | 69% |

Disk waits were under 0.3% on every host. Steal time was 7% on the median host and 30% on the worst, with peaks of 72% over 5 s.

### Why the last ones were last

The slowest requests lost their time between the client and the router, in both directions, and not in any queue of ours.

- **The machines' network carries about 50,000 packets/s.** It is a tunnel with one thread per machine, which took 18 µs per packet on a host of replicas.
  Static clients had always run on their router's host. Weighted clients chose any router of their geography, so a host of four workers had to pass over 100,000.
  The timeouts follow the number of routers, and so the share of streams that crossed hosts: from 100 to 190 s they were 0.1% in Asia (5 routers), 2% in Europe (8)
  and 13% in the eastern US (11). They do not follow steal time. We did not record the routers' packet rates, so this is inferred. Hosts now record them.
- **Wrong guess:** the report blamed workers and generators for these delays, because it cannot see that network, and both were stalled a third of the time.
- **The product amplified it twice.** A client that heard nothing for 1.75 s dropped a stream that was only late: 499,000 reconnects had no fault.
  And a worker moved the streams of a silent link to replicas that had to prefill them again, when prefill was what the fleet lacked.
- **Health checks were a fixed cost.** Each of 96 generators polled all 32 routers. At 50 requests/s a generator already took 0.23 of a core.
- **The eastern US had 28% of the replicas for 35% of the traffic,** and its 44 workers were split into two cells, which nearly doubled its prefill.

### What changed in the harness

| Option | Outcome |
| --- | --- |
| Each generator takes the arrivals that its own view of the weights gives to its router | Not built. Views differ for up to 0.5 s, so requests would be lost or sent twice, unseen. |
| Keep a request at its generator's router as often as the weight allows, and send the rest across hosts | Not enough. A dead router's generators would send all their streams across for a minute. |
| **The same, and forward each other request, as one line, to a generator on its router's host** | Chosen. Only reconnects, retries and duplicates cross hosts. A lost line makes the run invalid. |

The shares of the routers are those of the weights, but the choice is random instead of a round robin, which is no easier for the routers.
The hosts are now of 4 cores, with two workers or about 13 replicas each, because the packet limit is per machine.

## Run 2

The question is the same, now that streams stay on their router's host, a geography is one cell, clients wait longer on a slow path, and a stalled
stream moves only into spare capacity. In virtual time, 600 replicas hold the scenario's ramp and waves.

Commit 61d4d73, seed 3102, on the 115 machines of that commit's `examples/hosts/twelve-regions.yaml`, none selected. **It collapsed at 290 s, and I stopped it at 358 s,**
when the median machine showed 98% of its CPU in use from outside. So it is invalid, and never reached the scored part. It cost 80 core-hours.
Steal time was 10% on the median host and 46% on the worst. No ID completed twice and no text was wrong. Two transports gave up on a stream.

| Time, s | Turns/s | Bad per million | Refused attempts/s | Uncached prompt tokens/s, of 5.7 million | Worker: CPU, and waiting for it |
| --- | --- | --- | --- | --- | --- |
| 20 to 200 | 6,500 to 17,600 | 150 to 650 | Few | | 0.37 to 0.57, and 0.06 to 0.14 |
| 220 | 19,500 | 1,600 | 2,300 | 4.2 million | 0.57, 0.16 |
| 270 | 22,600 | 14,000 | 7,500 | 4.2 million | 0.56, 0.21 |
| 290 | 24,000 | 410,000 | 17,500 | 5.7 million | 0.56, 0.21 |
| 320 | 24,000 | 730,000 | 33,700 | 4.6 million, of requests that completed | 0.59, 0.24 |

The timeouts of run 1 are gone: 81 in all, against 625,000. That confirms its cause. Three limits were behind it:

1. **Routers ran out of CPU time at 1,250 streams per worker.** A worker took 3.7 ms per request, where 0.3.0 took 1.9 ms at twice the load without conversations.
   It has a link to every replica of its geography, 100 to 220, and flushes more often. The network's tunnel took a further 0.8 core on each router's machine of four.
2. **Refusals spread.** From 220 s, every router in the eastern US and in Europe refused 20 to 35% of its attempts, whether it lost 5% or 15% of its CPU time.
   Those in the western US and Asia, at the same load, refused almost none. An equally loaded neighbor then served each refused request, so the refusals only added work.
   The retries also crossed hosts, which raised their packets from 14,000 to 37,000 per second. A real network would not charge the workers' cores for that.
3. **Prefill had no room at the top of the ramp.** The policy had retired 17 ready replicas, leaving 566, and prefill ran at 75 to 83% of their capacity.
   At 290 s the cached share fell from 0.81 to 0.73, the engines filled up, and they stayed full. About 1,100 moves from silent links came just before. That they were the trigger is not proven.

I had guessed that smaller machines would cost the same. But the tunnel's CPU time follows the packets, and a machine of four cores has no spare core for it.

## Run 3

Since run 2, [a frame carries three flushes](../decisions/link-playout.md), which halves the packets on links. Slow routers no longer refuse together, the policy keeps headroom for cold caches,
agents feed their engines by what they observe, and the harness is cheaper.

One machine answers part of the question: a tenth of the fleet now passes the top of the ramp. But there a worker has 20 links and an agent 6, no packet crosses a network, and 18 workers cannot herd.
The question that remains is whether 156 workers with up to 220 links each hold 25,000 turns/s through the scenario's faults. The cluster is the smallest that leaves routers and replicas about half idle: 67 hosts and 524 cores.

### Result

Commit 70d98d4, seed 3103, on the machines of `examples/hosts/twelve-regions.yaml`, none selected. It cost 238 core-hours. Steal time was 8% on the median host and 32% on the worst.

**It is valid, ran to its end and did not collapse. It missed by far: 51,652 bad per million of 20.6 million, at a relative cost of 0.450.**
No ID completed twice and no text was wrong. 82.5% of the prompt tokens were cached, and work amplification was 1.002.
Both timing promises broke: 89,910 refusals were late, 224 had no Retry-After, 452,531 admitted requests waited past the target, and 22% of the streams had a long gap.
14,630 regenerated tool calls were late, where 502 were unavoidable. Five streams failed with an error other than a duplicate's.

| Clients in | Late first tokens per million | Long gaps | Their geography's replica hosts: busy, and steal time |
| --- | --- | --- | --- |
| Europe | 379 | 7% | 73 to 81%, and 3 to 11% |
| Western US | 788 | 14% | 76 to 84%, and 5 to 10% |
| Eastern US | 11,082 | 21% | 51 to 67%, and 3 to 27% |
| Asia | 83,118 | 84% | 65 to 88%, and 7 to 32%: nothing idle |

That table divides the late first tokens of answers without tool calls by all complete attempts, so it is lower than the score.

### Where the time went

Complete first attempts, in seconds. The limits are those of run 1, with one more local round trip for the receipt.

| Phase | Limit | Typical | Slowest 1% by first token |
| --- | --- | --- | --- |
| In the generator | 0 | 0.002 | 0.007 |
| Client to agent | 0.002 | 0.042 | 0.95 |
| Agent's queue | 0 | 0.001 | 0.80 |
| Engine's queue | 0 | 0.046 | 0.08 |
| Prefill | 0.202 | 0.216 | 0.68 |
| First token to client | 0.002 | 0.022 | 0.76 |
| Generation beyond the rated speed | 0 | 0.027 | 1.40 |
| End marker to client | 0.07 | 0.326 | 0.50 |
| **Time to first token** | **0.21** | **0.42** | **over 2.6** |

| Step of a reclaim | Count | Limit | Half | 90% | Last |
| --- | --- | --- | --- | --- | --- |
| Notice to a replacement's launch | 77 | One API call | 0 | 0 | 6.3 |
| Launch to ready | 118 | The load time, about 360 | 362 | 373 | 378 |
| A handed-over stream's pause | 10,727 | 0.21 | 0.79 | 3.4 | 17.9 |
| A killed replica's stream's pause | 2,931 | 0.21 | 1.08 | 5.3 | 24.1 |

| Role | Processes | Cores | Computing | In the kernel | Waiting for a CPU | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Router worker | 156 | 98 | 44% | 19% | 5% | 33% |
| Replica | 653 | 137 | 19% | 2% | 37% | 42% |
| Generator | 117 | 53 | 37% | 9% | 12% | 42% |
| Ledger | 3 | 1.1 | 30% | 7% | 16% | 46% |
| Controller | 3 | 0.8 | 24% | 4% | 13% | 59% |

Disk waits were under 0.3% on the hosts of the stores and replicas.

### Why the last ones were last

- **Replicas waited for a CPU.** Agents caused 92% of the late first tokens, and Asia's three hosts had three quarters of the agents' delays. A real replica has a machine of its own, so that is the harness's limit. It excuses nothing:
  routers kept sending work to those replicas, and moved 468,000 streams off silent links.
- **Wrong guess:** we sized the hosts for 95 cores of replicas, from run 2, and by each geography's share of the traffic. They took 137. The policy places by price and risk: at 700 s Asia had 156 machines for 15% of the traffic, and the eastern US 154 for 35%.
  The next run needs about 34 hosts of replicas, sized by the markets' capacity.
- **The ledger stalled** for about 40 s from 350 s, on a host with 21% steal time. That made 86,000 ends late, which alone is 40 times the target.
- Routers were no longer the limit. They refused 2,298 attempts for their own load, two thirds of them when the scenario throttled two routers.

## Run 4

A whole run at a tenth now meets the target with every promise held. But on one machine no host is slower than another, a worker has 20 links, and no packet crosses a network.
The question is whether the target holds with 156 workers, on hosts of which some lose a third of their CPU time.

The main causes of run 3 have been addressed. The ledger has two shards, and a slow writer hands over to a standby. Routers avoid replicas that stall repeatedly. The first fleet still follows price and risk. Replicas have 37 hosts instead of 25, about 17 on each.
That is the density at which run 3's hosts were about 60% busy; at 25 they were 75 to 84% busy. The routers are unchanged. So the cluster has 82 hosts and 632 cores.

### Result

Commit 79a0737, seed 3104, on the machines of `examples/hosts/twelve-regions.yaml`, none selected. It cost 290 core-hours.
Steal time was 2% on the median host and 22% on the worst, against 8% and 32% in run 3. So quieter hosts, more hosts and the fixes share the gain, and this run cannot separate them.

**It is valid, and missed: 290 bad per million of 20.6 million, at a relative cost of 0.418.** With the 725 late regenerated calls it is 326. Of those, 498 were unavoidable, so they are within their limit of 1.5 times.
No ID completed twice and no text was wrong. 85.8% of the prompt tokens were cached, and work amplification was 1.002.
Both timing promises broke: 51 refusals were late, 363 admitted requests waited past the target, and 2.5% of the streams had a long gap.
82 duplicates began and then got an error because their ID had completed. No other stream failed. 14 requests had no complete response after their retries.

| Event | Bad requests, without regenerated calls | Per million |
| --- | --- | --- |
| Two routers killed | 2,200 | 107 |
| Two routers throttled | 2,150 | 105 |
| A loss without notice | 240 | 12 |
| All else, including three waves with notice and the controller's death | 1,380 | 67 |

[The diagnosis](../bugs/routing/full-scale-run-4.md) has the causes. The ledger made no end late, and one writer handed over to a standby.

| Phase, in seconds | Limit | Typical | Slowest 1% by first token |
| --- | --- | --- | --- |
| In the generator | 0 | 0.002 | 0.016 |
| Client to agent | 0.002 | 0.016 | 0.053 |
| Agent's queue | 0 | 0.001 | 0.42 |
| Engine's queue | 0 | 0.006 | 0.13 |
| Prefill | 0.202 | 0.203 | 0.34 |
| First token to client | 0.002 | 0.018 | 0.044 |
| Generation beyond the rated speed | 0 | 0.020 | 0.027 |
| End marker to client | 0.07 | 0.296 | 0.30 |
| **Time to first token** | **0.21** | **0.30** | **over 0.86** |

| Pause of a stream, in seconds | Count | Half | 90% | Last |
| --- | --- | --- | --- | --- |
| Handed over | 5,483 | 0.57 | 1.0 | 4.4 |
| Its replica was killed | 2,615 | 0.82 | 2.7 | 9.1 |
| It reconnected | 11,986 | 2.0 | 2.9 | 4.6 |

Workers took 98 cores, replicas 138 and generators 53, as in run 3. But replicas waited for a CPU 8% of the time instead of 37%. The busiest ledger took 0.42 of a core, and the busiest controller 0.28.

**Wrong guess:** I expected routers' faults to be as cheap as at a tenth, where they cost 2 requests. There a router has 2,200 streams instead of 5,000, its clients' generators have other cores to use, and a worker takes a third of a core instead of 0.63.

## Runs at a tenth

On one machine of 32 cores, with 18 workers.

| Commit | Conditions | Result |
| --- | --- | --- |
| 84e7ed3 | 20 cores, whose sibling threads other work kept busy | **Invalid.** It needed all 20 at the top of the ramp, and collapsed at 360 s. A generator ran out of descriptors at 750 s. |
| 826759a and 84e7ed3, alternating, three runs each | A quiet machine. By my mistake the ramp took 80 s, too steep for empty caches, so prefill was short throughout. | 283,000 to 349,000 bad per million, against 221,000 and 223,000. The last run had 25% steal time, was invalid, and had 656,000. They showed that agents ignored late first tokens on a real clock. |
| 488ae41 | Beside other work, at a higher priority. The real ramp, then a wave, a router's death, a loss without notice and two throttled routers within 120 s. Answers of at most 1,200 tokens. | Valid. No bad request in the ramp. Then 324 of 296,152, or 1,094 per million, at 0.429: 178 from the loss without notice, 88 from the router's death and 54 from the throttling. Ten refusals were late. |
| ffa3780 | `agents-mixed.yaml`, while the hypervisor took 41 to 45% of the machine's CPU time | **Invalid,** and stopped at 600 s. No core was idle from 210 s, and 85% of the requests were bad from 360 s. Routers refused for their own load. |
| a4a66d7 | The whole scenario, seed 3201, at a higher priority than other work. No steal time; the machine was 83% busy. | **Valid, every promise held. 21 bad per million at 0.421,** or 80 with the 121 late regenerated calls, of which 84 were unavoidable. 141 of the 165 came from the loss without notice. The routers' deaths and throttling cost 2. Six duplicates began and then failed. 86% of prompt tokens were cached. |
| 6aacf3d | `agents-mixed.yaml`, seed 3401, under the same conditions. The machine was 88% busy. | **Valid, every promise held. 92.5 bad per million at 0.384.** But 45 regenerated calls were late where 24 were unavoidable, which exceeds their limit. [Two bugs](../bugs/routing/mixed-fleet-run.md) were fixed afterwards. Two duplicates began and then failed. |
| 6907c31 | `agents-mixed.yaml` with those fixes, seed 3402. The machine was 76% busy. | **Valid, every promise held. 87.5 bad per million at 0.388.** 86 regenerated calls were late where 57 were unavoidable: 1.51 times, against a limit of 1.5. Late first tokens fell from 174 to 104, but late ends rose from 16 to 76: killed replicas' streams waited 8.5 s for another at the 99th percentile. The seeds differ, so neither change is isolated. Three duplicates began and then failed. |
