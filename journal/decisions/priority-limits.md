# Limits by lag and priority, instead of credit and pressures

## Problem

Admission had three mechanisms for one question. Agents granted credit, workers derived two pressures from their fleet's load, and a trunk reservation covered small fleets.
Each had exceptions for the others, such as a random backoff for requests without credit. Eight of the known issues came from those seams.

## Design

[docs/routing.md](../../docs/routing.md#admission) has the rules. They follow rules 1, 5 and 6 of [the model](deadline-admission.md), with three changes.

- **Workers compute the lag and the priority**, not agents. A refusal then costs no round trip, and agents of 0.3.0 need no new field.
- **A priority is continuous.** The model was given two classes. A real shortage must cap the heaviest few of 10,000 tenants, so the priority is 2 minus the client's use over the heaviest one's.
- **The agent applies the limit for long prompts**, which the worker sends with each request. Only the agent knows how much of a prompt is cached.

## What each rule gains

Bad requests per million after a wave of 20% with 30 s of notice, until 20 s after the deaths. These are [virtual time](../measurements/goodput.md), 6% of the fleet and one seed, so allow 20%.
The fleets are too small on purpose. On 620 replicas without conversations, every row had no bad request.

| Cumulative | Conversations, 640 replicas | None, 540 replicas (13% short) |
| --- | --- | --- |
| Before | 1,489 | 4,023 |
| One choice by cost, no credit, no pressures, a fixed limit of 1.06, and oldest handovers first | 796 | 7,841 |
| The stream limit by lag | 747 | 8,098 |
| Priorities | 842 | 4,994 |

- **The limit by lag gains nothing by itself.** Streams above the rated figure add no throughput. It is kept because priorities need it: with fixed limits, a flood of light clients would hold every replica at 1.25.
- **Priorities halve the bad requests of an overload**, since they concentrate the refusals, and refuse the retries that are late anyway. The old pressures did the same. They score better in the first 20 s, because they hold 6% more streams open, where the lag has by then lowered the limit.
  In a lasting overload of 20%, good streams used 99 to 105% of the rated ones from 5 s after the loss on, and no answer was late.
  Live, `reduced-overload.yaml` had 19% bad (20 to 21% before), 69% for the busiest tenant, and no refusal over 30 ms. That run is not valid, since it was cut off during its last streams.

## Credit is not needed

[The previous comparison](deadline-admission.md#credit-stays) found that credit keeps huge prompts from displacing small ones. The queue limits by priority do that directly.
A far replica gets a prompt of over 0.3 s only while half of the sample has room, so that a rejected one has somewhere to go.

| `large-prompts-far.yaml`, seeds 1 to 3 | Bad requests, % | Late refusals |
| --- | --- | --- |
| Virtual time, 12 replicas, credit | 17, 20, 17 | 0, 2, 0 |
| The same, without | 11, 12, 11 | 0, 0, 0 |
| Virtual time, 6 replicas, credit | 22, 22, 21 | 0, 1, 0 |
| The same, without | 21, 24, 22 | 0, 2, 1 |
| Live, credit ([an earlier revision](admission.md)) | 22, 24, 26 | 0, 0, 0 |
| Live, without (valid, no steal time) | 10, 10, 12 | 0, 0, 0 |

`experiments/admission/credit_only.py` keeps credit as an alternative. Agents still report limits for routers of 0.3.0, but reserve nothing.

## What failed

| Attempt | Result |
| --- | --- |
| Rounding a light client's limit up, for small replicas | Once the lag exceeded every budget, all limits were equal: 69% of the light tenants' attempts were refused on 3 replicas. A heavy client's limit now falls below rated. |
| A cached turn's limit on its own replica alone | 18% misses on a full fleet of small replicas, since chance takes each above it. On the mean of a sample, 2 to 7%. |
| No bound on a conversation's queue but its deadline | After a surge, 1,058 late first tokens instead of 405. |
| Shortest first with all of the other prompts' slack | After a loss of 7%, 71 late first tokens instead of 25. Estimates err, so 0.1 s now stays unused. |
| A resume's whole slack, 2.7 s instead of 2 s | 428 per million against 407 after that loss, and 112 against 115 in the wave. |
| 30% of the prefill time for resumes that can still be in time | 1,190 and 331. Late ends fell by a quarter and three quarters, but each one saved displaced four to ten turns. |
| 50%, for short resumes only | 2,047 and 305. |
| A floor of two streams below rated for heavy clients, instead of ten | 5,007 against 4,994 in the overload. |
| Moving a turn instead of refusing it on a full fleet | At most 1% more served, on 16 seeds. |
| Refusing a turn whose replica has no room, unless another's queue is under 0.3 s | 455 against 418 after the loss of 7%. With KV memory short, 5,243 against 1,982. |
| Leaving any notice that `max_tokens` could outlast | Not measured. Warming already moves those conversations while queues are idle. |

Warming an old stream's successor before the handover was not built. In these scenarios an old stream's output is longer than its prompt, so warming the prompt saves little, and the prefill time is the limit.

## Early handovers

Streams were handed over at random, into any queue under 0.6 s. The oldest now go first. These are bad requests per million in the wave of 20%.

| The successor's queue must be under | Hidden lengths, 690 replicas, 7% of the fleet, two seeds | Known lengths, 660 replicas, a tenth |
| --- | --- | --- |
| Before | 275, 251 | 51 |
| 0.6 s | 254, 290 | 21 |
| 0.6 s, youngest first | 286, 304 | |
| 0.3 s | 250, 249 | |
| 0.05 to 0.06 s x age / rest of the notice, up to 0.9 s | 210, 223 | 82 |
| **That, or 1.8 s x the share of `max_tokens` that is used** | Not rerun: the term is 0.05 s for an answer of 30 s | 25 |

With hidden lengths, an eager handover often moves a stream that would have ended, and takes the time of warming. With known lengths every handover is needed.
The result of 5 per million with known lengths, before the deadline queue, was not regained.

## The known issues

| ID | Result |
| --- | --- |
| loads-2, loads-4, prefills-3, prefills-5, prefills-6, known-1 | Their tests pass. One replica in eight takes no blocking prompt, which costs a service of only such prompts an eighth of its prefill. |

Five remain open. A fix for each was built and run in simulated time, and each broke something that matters more.

| ID | The attempt | Its test | What it broke |
| --- | --- | --- | --- |
| loads-8 | Assume that the engine keeps every prompt until it has reported one hit or miss. | Passes | On an engine without a cache, a burst of ten waits up to 12 s, where nine got a quick 429. |
| loads-1 | Cancel a long flex prefill when a standard request arrives, and start it again when the engine is idle. | Passes | The flex prompt of 4 s took 27 s beside 0.5 requests/s, and waited for the end of the traffic beside 2/s. |
| known-18 | Cancel a wrongly predicted hit that blocks others, and queue it behind them at its full cost, instead of moving the others. | Fails | The long prompt lost 0.6 to 0.8 s, and the case of two replicas failed too. |
| known-17 | A far worker sends no blocking prompt to a replica that has other workers. | Passes | An idle fleet of 40 replicas refused all long prompts of a far worker. Two workers beyond 200 ms cannot both learn in time that one must refuse. |
| apis-4 | Admit a stream that cannot resume if 512 tokens fit into the notice. | Passes | A longer answer is then cut, and a stream that has begun must finish. The test of that refusal failed. |

The two cancellations would cost less on an engine that keeps the finished blocks of a cancelled prompt. The simulated one does not.

## Constants

The goal was 23 tuning constants, and it is missed. Named numeric constants in `router/balancing`, the load views, fairness, `agent/admission` and `protocol/bounds.py` fell from 57 to 45.
The earlier count of 53 did not list its files. Nine belong to cells, and six bound memory. Numbers inside functions rose from 59 to 77, mostly as multiples of the short queue and of a batch.
So there are fewer mechanisms, but hardly fewer numbers. Data residency has since added two named constants, and [the rules for slow processes](slow-processes.md) one.

## A live overload

The overload scenario's first 240 s, at a third of the fleet and `--stream-scale 0.05`, with eight workers on 18 reserved cores and 1.5% of steal time (one run):
it was valid, and every promise held. Refusals took 18 ms at p99, work amplification was 1.000, and no engine crashed.
During the shortage of 111 s, good requests used **96.5%** of the rated streams. That misses the target of 97%; an earlier design had 98.0% over the whole scenario.

Virtual time reproduced that, on 85 replicas of 20 streams with a shortage of 15%. The rest of the streams had gone to retries, which are late in any case. Clients that hang up take a further 1%.

| An overdue retry of a heavy client | Good | Late retries |
| --- | --- | --- |
| Is known only to the worker that refused it, and may fill the rated streams | 96.1% | 2.1% |
| [Is known to every worker](slow-processes.md) | 96.7% | 1.4% |
| The same for light clients too (not kept) | 96.5% | 1.6% |
| **Needs a standard deviation of free streams, as far as the measured lag has reached its budget** | 98.0% | 0.0% |

With the assumed lag of a new link instead of the measured one, retries were refused on a fleet with room. No live run has confirmed the 98.0%.
