# Admission by deadline, for answers of unknown length

## Problem

Coding agents send a `max_tokens` that says nothing about the answer. The scenarios sent the exact length, which flattered the rules for a notice.
[The benchmark](../measurements/goodput.md) showed the difference in the real code, for a wave of 20% with 30 s of notice: 5 bad requests per million on 660 replicas with known lengths, and 249 on 730 with hidden ones.

A separate model, written by a language model, had named three causes: herding on stale reports, replicas under notice that idle, and prefill in order of arrival.
It put the fleet for 100 per million at 794 replicas with the old rules, 685 with its design, and 640 with an oracle. It proposed six rules.

## The roofline

During that wave, the survivors' prefill is the limit. On 700 replicas they were busy for 90% or more of the notice under every variant below.
Each conversation of a lost replica needs one miss, about 0.11 s, and each handover 0.17 s. So a rule can only choose which work is done first, and avoid work that nobody needs.

## What each rule gains

Bad requests per million, with hidden lengths and retries, until 15 to 20 s after the last death. Each figure is one seed, so allow a factor of 1.5.
The first column is a tenth of the fleet, and the others are 6% of it.

| Rules, cumulative unless marked | 730 replicas | 700 | 660 |
| --- | --- | --- | --- |
| Before: a turn leaves 18 s before the handover | 249 | | |
| Failed: it stays until the handover, unless another replica can prefill it within 0.6 s | 415 | | |
| Failed: it stays only if no other replica takes it | 918 | | |
| It stays until 5 s before | 141 | | |
| **It stays until 10 s before**, and all choices are sampled | 92 | 104 | 668 |
| **The agent's deadline queue**, in which resumes get half of the time | | 197 | |
| Failed: that, and staying until 2 s before | | 664 | |
| Failed: that, without early handovers | | 1,125 | |
| **Early handover once a stream is older than the rest of the notice**, instead of half as old | | 203 | |
| **A turn moves only within 0.3 s**, and stays until 5 s before | | 48 | |
| **It stays until 2 s before** (1 s from the next row on, in the last column) | | 28 | 1,729 |
| **One predicate**, `meets_deadline` | | | 2,117 |
| Resumes get a quarter of the time | | | 547 |
| **Resumes get an eighth** | 28 | | 247 |

Without conversations, the same wave on 650 replicas had no bad request before or after. An 8% wave without notice on 650 fell from 40 to 5.
The price is paid by clients that send exact lengths: their wave on 660 replicas rose from 5 to 44.

- **The deadline queue alone lost.** It let resumes use their whole slack, at the expense of new turns. I had expected it to be the main gain, as in the model.
  It pays only as the means for the next rows: in a queue in order of arrival, staying until the end gave 415.
- **A displaced turn costs more than a late resume.** The turn is refused, returns, and displaces another, until the backlog has drained. The resume is late once.
  That is why the resumes' share is so small. The model demoted them entirely and ended them with an error, which this project rules out.
  The cost is the pause: under a lasting overload, it is up to eight times the replica's backlog of resumes.
- **Moving within 0.6 s was too eager.** It kept the queues above the level at which warming is sent, and left no room for a burst.
- **The predicate gained nothing measurable**, except that late refusals fell from 17 to 0. It is kept because routers and agents no longer have separate thresholds for a turn.
- **Early handovers are needed.** Without them, the oldest streams all resume at the end, with their longest prompts. The stricter age saved 29% of the handovers, but no bad request by itself.

An engine gets 0.1 s of prefill at a time, by the estimate, and not after each first token. So its batches stay full, and output that it withholds blocks nothing.
That was checked only on the simulated engine, and for correctness on llama.cpp.

## Credit stays

The model's design has no credit. A variant without it ran on the deadline queue. Its agents admit a far request whenever it would start in time.
Both ran `large-prompts-far.yaml` for 100 s in virtual time, with 8 workers and about 9,500 requests. Cells list seeds 1 to 3.

| Replicas | Variant | Bad requests, % | Refusals over 200 ms | Prefill used, % |
| --- | --- | --- | --- | --- |
| 12 | **Credit** | 17, 20, 17 | 0, 2, 0 | 79, 81, 80 |
| 12 | No credit | 36, 38, 35 | 4, 2, 4 | 94, 94, 93 |
| 6 | Credit, before the deadline queue | 22, 24, 22 | 0, 1, 0 | 88, 88, 88 |
| 6 | **Credit** | 21, 25, 22 | 0, 1, 0 | 88, 88, 88 |
| 6 | No credit | 62, 64, 63 | 7, 24, 8 | 100, 100, 100 |

Credit has a second effect that nobody had intended: it keeps a few huge prompts from displacing many small ones. Without it the engines are busier and serve fewer requests.
The late refusals that remain with credit are known-17. Stream credit was not measured by itself.

Where no worker is far, a prompt now needs to leave no room for others' credit. With all round trips at 2 ms, that changed the bad share from 10.0, 11.8 and 10.9% to 10.8, 12.2 and 10.7%. It fixes loads-2 there.

## The known issues

| ID | Result |
| --- | --- |
| prefills-4 | Fixed. A flex prompt needs no credit on a near replica. |
| loads-2 | Fixed where no worker is far. Elsewhere, the room for credit still excludes the light key's longer prompt. |
| loads-1, loads-4, prefills-3, prefills-6, known-18 | They still fail with the deadline queue. The prompt that blocks is already in the engine, which cannot interrupt it. The model proposes to send long prompts in chunks through the prefix cache. That was not built. |
| loads-8, prefills-5 | They still fail. The router charges a whole prompt that the agent has cached. No fix was built. |
| known-17 | It still fails, and the variant without credit has more late refusals. |
| apis-4 | Open. Replicas under notice now take answers of unknown length that can be resumed. One that cannot would be cut if it outlasts the notice, and nothing at admission tells whether it will. |

## Afterwards

Admission and balancing had 46 tuning constants at module level before this design, and 53 after it.
[The next step](priority-limits.md) built the model's other rules, removed credit after all, and fixed most of the known issues above.
