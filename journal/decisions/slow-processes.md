# Goodput while routers and agents are slow

## Problem

Two live runs of the agents' scenario collapsed at the top of their ramps, when their hosts ran out of CPU time. [The full-scale one](../measurements/agents-full-scale.md#run-2) kept 73% bad requests.
A run at a tenth of the fleet, on a machine that other work shared, kept 90%. Its engine logs are complete, so most figures are from it.

| Time, s | Agents' timers over 50 ms late, share of the time | Turns that hit the cache | Served, of 2,500/s | Good | Engine's queue, s |
| --- | --- | --- | --- | --- | --- |
| 300 | 39% | 85% | 2,460 | 2,410 | 0.08 |
| 340 | 69% | 87% | 2,440 | 1,660 | 0.11 |
| 370 | 61% | 64% | 1,850 | 270 | 0.31 |

The lack of CPU time never ended in either run, so neither shows a collapse that outlasts its cause. They show that the product multiplied it: a prefill demand of 0.6 became a shortage of a quarter, and that made nearly every request bad.

## Causes

1. **On a real clock, an agent ignored every late first token.** It read the clock twice while it started a stream, so the stream counted as later than its own prompt.
   A late first token then removed that prompt as "overtaken", and corrected neither the queue nor the rate. Only early ones did. So the rate could only rise, and the engine was fed in an open loop.
   That is the engine queue of 0.3 to 0.47 s. A simulated clock stands still within a callback, so no test or benchmark in virtual time could show it.
2. **The deadline began when the worker read the request.** Queues fill up to the deadline in a shortage, so any wait in the worker made all requests late, the cached ones too.
3. **A rejection that came after 150 ms could no longer be refused.** The request then took any queue up to the deadline as a cache miss, or waited for one. With slow processes, every rejection is that late.
   Those misses filled the queues, so that cached turns were rejected and became misses too. 61% of the refusals for capacity came after a rejection, a median of 1.4 s late, and had searched all links on every tick meanwhile. At full scale, 28% of a sample came after one.
4. **Turns left a replica that was silent for 0.65 s, or had a long queue,** for any replica with room, and for good.
5. **The engine idled while its agent waited for a CPU,** since it had only 0.1 s of work.
6. **Retries displaced first attempts.** With two retries, a shortage of 15% refuses over half of the first attempts, and a retry after Retry-After is always late. Only the worker that had refused a request knew its age.

**Wrong guesses.** Reconnections cost no prefill: 234,000 of them had led to two resumes when the run was stopped. Wrongly predicted hits did not lengthen the engines' queues: no long prompt was followed at once by the next.
And a replay of the logs through the agent's estimator gave the right rate, which is what showed that the live one had not seen the same events.

## What each change gains

The events `starve-processes` and `slow-workers` of [the benchmark](../measurements/goodput.md) stall agents and workers, and delay the reading of requests. A retry goes to another worker.
These are bad requests with real prompts, on 3 to 4% of the fleet and one seed, so allow 15%. Cause 1 is absent from every row.

| Workers read 0.4 s late, prefill is 80% busy, and hosts pause once | Bad, of 41,000 | Bad share 30 s after the pause |
| --- | --- | --- |
| Before | 6,999 | 6% |
| Only the wait in the worker counts against the deadline | 2,764 | 2% |
| Only overdue retries need a short queue | 5,991 | 8% |
| Only a turn leaves a long queue for a short one alone | 5,495 | 5% |
| Only a limit of 0.6 s instead of 0.9 s for misses (not kept) | 6,145 | 9% |
| The first two | 2,215 | 2% |
| The first three | 2,560 | 2% |

| All processes are stalled 70% of the time for 25 s, and prefill is 65% busy. Cumulative. | Bad, of 19,000 |
| --- | --- |
| The wait in the worker, and overdue retries | 10,698 |
| The engine's work covers the agent's recent delay | 6,163 |
| A turn leaves a long queue for a short one alone | 4,460 |
| The same for a silent replica | 4,697 |
| A rejection that a slow process delayed is refused at once | 4,023 |

All changes together had 5,200 and 5,227 on two seeds, against 15,627 and 14,008 before, with the agents' ticks stalled too and the recovery counted. The bad share at the end of the stalls was 25 to 28% instead of 95%.
Old and new code both recover within 10 s of the end of the stalls. Pauses of half of the hosts gave 2,362 against 2,578, and a wave of 20% on 690 replicas 172 against 174.

The rule for silent replicas gained nothing measurable. It is kept because it is the same rule as for a long queue, and the live run had far more silences than the model.

| Not kept | Result |
| --- | --- |
| Not counting the agent's own delay as an overdue prompt | 5,347 against 5,200 |
| Half of the agent's delay as extra work for the engine | 6,132 against 5,200. None gave 8,707. |
| Sending a rejected turn back to its own replica first | 4,539 against 4,697 |
| Moving a stalled replica's streams only into queues under 0.3 s, instead of 0.6 s | 5,329 against 5,227, and 2,028 against 2,362 for pauses. It would slow the moves from a hung replica. |
| Subtracting a short prompt's own prefill from the engine's latency | A configured rate that is too low then stays too low. Without it, a backlog of prompts of just 0.1 s each overestimates the rate by up to a third. |

## Closing the loop exposed an idle engine

With cause 1 fixed, a live engine's queue fell from 0.35 s to 0.06 s, but the engine idled 10 to 13% of the time while prompts waited at its agent (under 1% before). The open loop had hidden that.
Until an agent has seen a hit at some age, it charges such a prompt as a miss, and kept the next prompts back for that long. It now feeds the engine as if such a prompt were cached.

| A cold start of 9 replicas in virtual time | Prefill is busy | Bad requests |
| --- | --- | --- |
| Uncertain prompts count as misses | 88% | 16.7% |
| **They count as hits for feeding** | 99% | 12.7% |
| Also 0.05 s more work in the engine | 99% | 13.4% |
| Also doubling the assumed retention at each hit (not kept: it would overshoot on a full cache) | 100% | 11.9% |

Counting the agent's delay twice gained nothing (16.7% against 15.9% under stalls).

## A valid live run, and a mistake

A shortened agents' scenario at a tenth of the fleet, on quiet cores, had no bad request during its whole ramp. The engines' queues were 0.03 s.
Its four faults within 120 s cost 324 of 296,152 scored requests, which is 1,094 per million. The whole scenario spreads its faults over 840 s.

| Fault | Bad requests | Cause |
| --- | --- | --- |
| Two of 59 replicas lost without notice | 111 | A tool call was generated again. The checker counts 75 as unavoidable, and 39 also waited over 1 s for their prefill. |
| | 61 | A resume waited 1 to 5 s for its prefill. The 714 resumes kept all engines 96 to 99% busy for 4 s. |
| | 6 | Refused |
| A router is killed | 88 | Its neighbor stalled under the reconnections, so most first tokens came after 1.6 to 3 s. Eight were refused. |
| Two routers are throttled | 54 | They read requests 1.1 to 1.4 s late. |
| A wave with notice | 2 | A tool call was generated again. |
| None of these | 2 | Not examined |

**The new rules broke the promise of fast refusals ten times.** That neighbor had read requests 0.5 s late for one second, on a fleet with room, and refused those that could no longer be on time. They used to be served.
So the rules for a late read and a late rejection now apply only once a worker's mean delay over about 5 s exceeds 150 ms. The tables above precede that change.
With it, the first event had 3,458 bad requests and the second 4,048, against 6,999 and 15,627 before all changes. No live run has followed it.

## Costs

- A client whose clock is 0.75 to 20 s behind, and whose IDs are UUIDv7, is taken for a retry. In a shortage, it is refused before the others.
- A turn whose replica is delayed gets a 429 if no other has a queue under 0.3 s, where it used to get a late or uncached answer.
- While the slowness lasts, refusals take over 200 ms, where such requests used to wait and be late.
