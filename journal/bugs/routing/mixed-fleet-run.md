# Late tool calls and late first tokens on a fleet of three machine types

A live run of the agents' scenario with replicas of half, normal and double size (6aacf3dd, a tenth of the fleet, seed 3401, no steal time) showed two bugs.

## Early handovers regenerated tool calls

45 regenerated calls were late, against 24 unavoidable ones. The first guesses were small, cold or distant successors, since the resume delay after a handover was 2.8 s at the 99th percentile.
The engines' records showed another cause, which has nothing to do with sizes:

| Late calls | When they started again |
| --- | --- |
| 22 | After the loss without notice |
| 11 | At the end of a notice, 29 s or more into the call |
| 11 | **2.3 to 3.8 s into the call, which would have finished before the end of the notice** |
| 1 | 3 s into a call that would have outlasted the notice |

An early handover skipped streams that were silent. But silence was sampled by the keep-alive timer, so a worker noticed it 1.5 to 3 s late. A call that has run for so long is late once it starts again.
The run with one machine type had three such calls.

A link under notice now records the time of each stream's last output. A stream leaves early only if that is at most 1 s old, which is half of the time that an answer may lose.
`test_early_handovers.py` has 24 combinations of a call's age and the timer's phase. The old code moves three calls that are over 1 s old, and the new code none.

Without those 11, the run would have had 34 against 24. That is an estimate from the records, and close to the limit of 1.5 times.

## Long prompts went to small replicas

190 of 255 late first tokens had 5,000 to 7,000 uncached tokens. A small replica needs 1 to 1.4 s for those, and the largest a quarter of that.
A replica's cost has its queue, but not the prompt's own prefill. The agent admits such a prompt to a short queue, because it assumes that the prompt is late anywhere.

A replica whose prefill alone would be late is now chosen only if no other in the sample has room. Among such replicas, the prefill time counts as cost. A turn does not leave a busy replica for one.
Shorter prompts are placed as before: with their prefill as a cost, large replicas would attract conversations until they were nearly full.

## Measurements

`python -m benchmarks.goodput` with the agents' scenario and `--workers 128 --scale 0.04`. Each figure is the bad requests of one run, in virtual time. The benchmark has no tool calls, so it measures only the second fix.
For the mixed fleet, a patch gave the replicas sizes of 1, 0.5, 1, 2, 1, 0.5 and 1 in turn, and divided the history's conversations by size.

| Fleet and event | Before | After | After, and resumes count their own prefill |
| --- | --- | --- | --- |
| Mixed, 750 replicas, no event, seeds 1 to 3 | 1, 1, 1 | 0, 0, 0 | 0, 0, 0 |
| Mixed, `kill-2` | 14, 276, 8 | 22, 198, 4 | 73, 154, 10 |
| Uniform, 700 replicas, `notice-20`, seeds 1 and 2 | 283, 265 | 283, 245 | 286, 235† |
| Uniform, `kill-2` | 6, 10 | 6, 10 | 7, 17† |

† An earlier variant, which chose among late replicas by their cost alone.

## What failed

- **Adding a resume's own prefill time to its cost** gained nothing clear, and was dropped. So handovers still wait 3 to 6 s at times, which caused about ten late ends in the live run.
- **A mixed benchmark whose history ignored sizes** had 1.6% bad requests before the fix and 1.7% after it. Small replicas started with twice their share of conversations, which hid everything else.

About 60 late first tokens of the live run had shorter prompts. Those that I looked at had waited for 0.6 to 1 s at their agents. That is not explained.
