# Routing by conversation

## Problem

In a public trace of coding conversations, 97% of prompt tokens repeat an earlier turn. Least-loaded placement scatters the
turns, so engines prefill most of them again. Prefill was also charged by estimate and never refunded: two prompts that the
engine rejected blocked an idle fleet, and 10 of 12 turns with one cached system prompt were refused.
[The manual](../../docs/routing.md) has today's rules. The first design hashed conversations; it is in commit 95ebf00, with the variants named below.
[A table of reported placements](#a-table-of-placements-replaces-hashing) replaced it. The sections before that one measure hashing.

## Method

The workload is that trace with prompts, prefill rate (10,000 tokens/s) and cache (2.25 million tokens) scaled down together.
Load rises for 300 s. At 420 s, 20% of the replicas get 30 s of notice, and cold ones return at about 840 s. Fleet scale 0.1 is
2,500 requests/s on 68 replicas in four geographies.

`experiments/routing/simulate.py` runs the product's balancer, shedder and agent admission in virtual time, around the sleeping
engine's cache. It has no sockets, tokens or client retries. `peer.py` plays the same traffic in real time through sglang-router
0.3.2, over HTTP servers with the same queue and cache.

```sh
python -m experiments.routing.simulate SCENARIO --one-geography --workers 4 --replicas 20 --duration 540 \
    --fleet-scale 0.03 --variant product
python -m experiments.routing.peer SCENARIO --python PYTHON --replicas 20 --duration 540 --fleet-scale 0.01 --routers 1
```

## Each idea by itself

One geography, 20 replicas of which 4 are reclaimed, 540 s, one seed. Cells give requests/s, and bad requests per million in
parentheses. A run has 50,000 to 330,000 requests, so figures near 100 rest on a few events. † marks an earlier revision of the rules.

| Variant | Highest load with at most 100 | Lowest load above 100 | Cached |
| --- | --- | --- | --- |
| **Product** | **750 (45)** | 775 (10,710)† | 81% |
| Least loaded, the previous rule, with today's prefill accounting | 150 (16)† | 162 (409) | 25% |
| No prefix index: admission counts whole prompts | 200 (48) | 250 (237)† | 82% |
| No warming | 625 (38) | 675 (297) | 82% |
| No early handover | none tried | 400 (1,271) | 83% |
| Neither: plain hashing | none tried | 300 (1,451) | 82% |
| No warming of idle conversations | 750 (19) | not tried | 81% |
| No stable second choice | 750 (29)† | not tried | 81% |
| sglang-router, one | 125 (39) | 250 (1,784; 1,005 before the wave) | 82% |
| sglang-router, four | 100 (0) | 175 (860; 1,010 before the wave) | 58% |

The product carries 5 times the load of least-loaded placement, and 1.2 times that of hashing without warming. The last two of
its rules gain nothing here. Idle warming is for small deployments, where a conversation often sends no turn during a notice. The
second choice is for the return of cold replicas, which these runs end before.

One sglang-router finds as many hits as we do. It has no admission, so a few large misses in a row make a queue late at any
load, and that sets its figure. At 625 requests/s it collapsed during the ramp on 17 and on 21 replicas, with or without its
imbalance test. It was told of each reclaim 9 s ahead and its streams were allowed to finish, which favors it. Two of its runs at
intermediate loads fell behind real time and were discarded.

## What went wrong on the way

Unless stated, these are at fleet scale 0.1 with 14 of 68 replicas reclaimed. Each change was measured on top of the ones above it.

| Observation | Cause | Change and result |
| --- | --- | --- |
| With hashing and warming, everything was refused at the end of the notice (34 replicas, one geography). | About 450 long answers were handed over at once, and cost 2.6 s of the whole fleet's prefill. | Hand them over during the notice: from a collapse to 17 refusals. |
| Four geographies still collapsed. The hit rate fell from 90% to 85% at the notice. | A wave takes uneven numbers from small geographies. Dividing the replicas anew moved conversations whose replicas had survived. | Keep the division, and hash displaced conversations over the whole fleet: 88%. |
| The fleet then stayed at 100% prefill and 77% hits. | Every spill is a miss that costs 25 hits, and causes more spills. | Skip a replica only when it would be late: from over 3,000 refusals to about 300. Admit hits and far requests by their own TTFT budget: 180, or a collapse on another seed. Discount queued streams: 18 and 37. |
| **Failed:** let cheap prompts leave busy replicas first (at 20 times their prefill). | More spills. | The collapse came 14 to 23 s sooner. |
| Long answers ended late, about 30 every 10 s. | Hashing leaves some replicas above their rated streams. | **Failed:** a limit of 1.01, which restarted the collapse. Applying it only while a quarter of the queues are empty: about 1 every 10 s. |
| Queues were underestimated by 10%. | Counting only whole blocks overstated every prompt, which raised the learned rate. | Count half of the block after the last match: 2%. |
| Predicted hits missed during the wave. | Retention in seconds shrinks when prefill is busy. | Measure age in tokens prefilled since, with a margin of 20%. |
| With 18 of 68 reclaimed, 4 to 31 refusals in 10 s were late. | Rejected requests made a second and third long round trip. | One long round trip at most while queues are long, then the nearest slack: none in 80 s. |
| Prefill rose from 0.65 to 0.85 four minutes after the wave. | Vacancies expired while the fleet was short. | They last 2 to 5 load times. |
| On llama.cpp the learned rate was 1,089 tokens/s for a true 90. | Hits that the index had not dared to predict. | Such prompts are no rate samples. |
| In an overload (20 replicas, 800 requests/s), spills displaced hits. | | Refuse instead of spilling while most queues are long: 20,215 to 17,970 per million. |

A geography borrowed replicas only above 40% load at first. The ramp crossed that level while caches were filling, and the moves made
requests late, so it is 20% now.

A prompt whose first token was long overdue made an idle replica refuse everyone, although its engine was only buffering a tool call.
**Failed:** dropping such a prompt after 3 times its cold prefill. An engine that had become 8 times slower then lost its real queue, and
first tokens took 19 s. It is now dropped only when a later request or the probe overtakes it, and the slow engine settles at 1.5 s.

## Whole runs

Revisions differ, since the rules changed between runs. The reclaim is rounded up in each of the 12 regions, so at fleet scale 0.1
the unchanged scenario takes 18 of 68 replicas, and leaves exactly the rated streams. A variant with a fraction of 0.166 takes 14.

| Run | Bad per million | Cached | Promises |
| --- | --- | --- | --- |
| Virtual time, 0.1, 14 reclaimed, 960 s, three seeds | 101, 93, 171 | 82% | No late refusal |
| Real processes, variant, 900 s, before the fixes to vacancies, retention and moves of queued prompts | 465 | 81% | 221 requests waited past the target |
| Real processes, variant, 720 s, after them | **65** | 82% | 1 request waited past the target; 1.6% of streams had a long gap, where 1% is allowed |
| Real processes, unchanged, 0.1, two runs on too few CPUs (invalid) | 122,000 and 130,000 | 76% | `fast_refusal` and `smooth_streams` violated |
| Real processes, unchanged, full scale, two runs, stopped early and not scored | **Missed**; see below | | |
| Real processes, 14 cold replicas at twice their prefill capacity, on 6 shared cores | 184,000 | | 112 of 8,359 refusals took 200 to 380 ms; `smooth_streams` violated |
| Real processes, no reuse, 0.1, 3% spare (invalid: too few CPUs) | 0 of 409,622 | | `smooth_streams` violated |

In the second full-scale run, 1,900 requests per million were bad before the wave, but only 14 in Europe and Asia: the American replicas'
hosts were saturated, so links went silent. From the wave at 420 s until the stop at 570 s, 28% were bad in every geography. **The fleet does not
recover from the cliff by itself while it is this full.** Whether it enters the cliff on hosts with enough CPU is unknown. The rules for fleets
above 256 replicas have had no other run through a wave. The cold overload has 2 late refusals in virtual time, when the last attempt goes to a far
replica; the others are probably the host's delays.

## A table of placements replaces hashing

Hashing had two costs that no rule removed. A turn that left a busy first choice was a miss, and the next turn went back. And each cold replica
that joined took its share of the conversations at once, which needs 3.7 times its prefill rate. Now an unknown key is placed by load, and agents
report the keys that they hold. A move is paid once, a new replica moves nothing, and the worker knows which requests are misses: in a shortage of
prefill it refuses only those. Second choices, vacancies and the two rules for small and large fleets are gone.

Virtual time, seed 22, 68 replicas of which 14 are reclaimed. Hashing lost 14 at random, and the table's runs the same share of each geography, except †.

| | Hashing | Table |
| --- | --- | --- |
| Rejections by agents, 380 to 420 s | 29 | 2† |
| Bad requests, 420 to 480 s | 78 | 22 |
| Million tokens prefilled, 480 to 500 s | 8.4 | 7.0† |
| Bad requests as the cold replicas join, 840 to 900 s | 999 | Not simulated |

| Tried with the table | Bad requests, 420 to 480 s |
| --- | --- |
| Misses join queues of up to 0.56 s, **0.70 s** or 0.82 s | 101, **27**, 29 |
| Warm successors up to a queue of 0.44 s instead of 0.2 s | 41 instead of 29 |
| The best of 3 sampled replicas instead of 8, at 0.56 s† | 225 instead of 195 |
| A cached turn stays up to 1.25 times the rated streams | 25 instead of 22 |
| 18 of 68 reclaimed | 7,489 of 150,000 |

**Large fleets missed.** With 204 replicas, 20 workers and cells scaled to match a fleet of 680, 3,300 of 450,000 requests were bad in that minute.
At 450 s a replica in the east had 424 streams and one in Asia 337: a cell that lends replicas keeps using them, since they are its nearest shared ones,
and the borrower cannot reach the rest. Three or five times as many shared replicas made it worse (3,900 and 5,200).

One run with real processes (fleet scale 0.1, 14 reclaimed, 11 saturated cores) was invalid. It had 3,046 bad requests before the wave and 5,500 in the 90 s
after the notice, and then recovered by itself: 17 in the 30 s up to 570 s. A valid run of 620 s on 32 cores had 138 bad requests per million and 82.6% cached.
It broke `fast_refusal`: 6 admitted requests waited past the target.

`examples/real_engine/check_long_prompts.py` passed with hashing, and failed twice with the table: a short request of the other user got a 429. [The cause](engine-progress.md) was found later.

## Bounded waits and even cells

All figures are from virtual time. Most come from forks of one process at 412 s, so variants share a warm state. The same variant differs by a
factor of 2 to 3 between draws of the reclaim.

**Why admitted requests waited past the target.** With 18 of 68 reclaimed, 42 did so by 470 s. Each change is on top of those above it.

| Cause | Change | Waited past the target |
| --- | --- | --- |
| All workers prefer the same light replica, and a far worker's report is 0.3 s old: it saw a queue of 0.3 s, which was 1.2 s. The second attempt went far again, and its agent ignored the 0.46 s already spent. | A Start carries the wait that is left. A conversation that is too old to refuse goes to the nearest slack. | 8, and 0 in another draw |
| A rejection after 0.14 s still led to a second long trip. Three near rejections and a far one ended in a late refusal. | Nearest slack after any far rejection. Three more attempts once a refusal would be late. | 0, 0 and 15 |
| A prompt of 0.57 s was predicted as a hit and missed, so the agent admitted 15 requests behind it. Its age counted only prefilled tokens, but hits on older prompts also push it out of an LRU cache. | Age is the reuse distance, in logarithmic buckets. | 0 in six runs; the longest wait was 1.44 s |

**Why cells were uneven.** Conversations move over minutes, so the balance before the wave decides. The round trip in the cost kept the east off its
borrowed replicas until its own were nearly full, and Asia kept filling those that it had lent.

| Change | 68 replicas in small cells: bad by 485 s | 204 replicas: bad by 470 s |
| --- | --- | --- |
| Before | Not run | 3,300 (by 480 s) |
| Replicas outside the share cost 0.15 s more | 242 | |
| And a round trip within the share counts a quarter | 173 | |
| **Failed:** and lend in a chain (Asia to west, west to east), to avoid the longest trips | 615 | |
| A tenth instead of a quarter, and borrow from 40% load, since a new division no longer moves conversations | 214 | 46 |
| And conversations leave a busier replica outside the share while prefill is spare | 218, and 79 by 455 s. Asia's own replicas had 375 streams instead of 332. | |

In a fleet of 68 with every link, that last rule moved 1.2% of all turns, since a sample of 8 often had no replica of the share. Sampling 8 from
the share and 2 from the rest made it 0.2%.

Reuse distances with the old margin of 20% overstated queues by a fifth, and the wave then cost about 290 requests instead of 50.

| 68 replicas, two seeds | Bad by 460 s |
| --- | --- |
| Margin of 10% | 90, 59 |
| And misses join queues of up to 0.78 s instead of 0.70 s | 28, 30 |
| And instead, successors are warmed up to 0.29 s instead of 0.19 s | 61, 9 |
| **Both** (one seed) | **4 refusals, 5 late first tokens** |
| **No gain:** move conversations only after 10 s of spare prefill (at a margin of 20%) | 240 instead of 317, by about 465 s |

**The final rules (717371f).**

| Run | Result |
| --- | --- |
| 68 replicas, 14 reclaimed, 960 s, seeds 22 to 24 | 3, 10 and 12 bad per million, 85% cached, longest wait 1.30 s |
| 68 replicas, 18 reclaimed, 540 s, seeds 23 and 24 | 20,800 and 23,400 per million. No late refusal, and no wait past the target. |
| 204 replicas (`--fleet-scale 0.3 --workers 5 --variant medium_cells`), 41 reclaimed | 27 bad of 450,000 from 420 to 480 s, and 11 before. Stopped there. |
| 680 replicas | Stopped at 240 s, before the wave, for lack of time |
| Real processes, old and new alternately | No result: all six runs exceeded the time limit that was set for them |

| 20 replicas, as in [the first table](#each-idea-by-itself) | Highest load with at most 100 | Lowest load above 100 |
| --- | --- | --- |
| **Product** | **725 (10)** | 750 (115), 775 (183), 800 (5,147 when stopped) |
| Least loaded | 125 (39) | 150 (207) |
| No warming | 650 (37) | 675 (134) |
| No early handover | none tried | 750 (3,313) |

That is 5.8 times least-loaded placement, or at least 4.8 within the grid's steps. It is 1.16 times hashing without warming (625), which misses the goal of 1.2.
In one geography the table gains no load over hashing. Its gains are between geographies and when cold replicas join.

**A second attempt while a refusal is still possible.** 0a69419 checked only the best-ranked replica, and against a looser bound than its agent's.
So a turn could be rejected again too late to refuse, or be refused while a far, slow or reclaimed replica had room. The candidates are now
those that could prefill it within the TTFT target. Unit tests show both cases; the wave does not, and its cost is unchanged:

| 18 of 68 reclaimed, 510 s, seeds 22 to 24 | Bad per million | Late refusals |
| --- | --- | --- |
| 0a69419 | 15,182, 15,187, 15,851 | 0 |
| Filtered candidates | 15,099, 14,300, 15,931 | 0 |

In 10,000 random fleets with accurate reports, second rejections fell from 2,373 to 0. The price: refusals of turns that an agent would have taken
rose from 782 to 3,580.

## Real processes

The unchanged scenario at fleet scale 0.1 keeps 16 cores busy. Its first run (6d48ab9, seed 22) was valid, and **broke `fast_refusal`**: 74 requests
waited up to 2.25 s, all at one replica and within 1.5 s, after six minutes of shortage. The runs in virtual time had ended after two.

My first guess was a cold replacement that every worker preferred, but none was ready for another 10 s. Replaying that engine's arrivals through the agent's
accounting showed the cause. A prompt of 94 tokens matched one block at an age of 18.7 MB, and the engine reported 48 cached tokens, less than
that block. This counted as a hit, and doubled the learned retention of a 9 MB cache. For the next second, evicted prompts were admitted as free.

Ignoring short prompts would fix only that case: the 50 survivors saw 31 hits at ages over 11 MB, also on prompts of nine blocks. So once the cache has missed,
one hit now raises the retention by at most its margin and the prompt's size. Replays of all survivors, from 460 s:

| | Before | After |
| --- | --- | --- |
| Most prefill within 1.2 s that was wrongly predicted as cached | 0.66 s | 0.13 s |
| Replicas where that exceeded 0.2 s | 8 | 0 |
| Tokens wrongly predicted as cached | 62,946 | 4,074 |
| Tokens wrongly predicted as uncached, relative to all prefill | 6.7% | 7.6% |

| Seed 22, 18 of 68 reclaimed, one run each | Bad per million | Cached | Longest wait in an engine's queue | Promises |
| --- | --- | --- | --- | --- |
| 6d48ab9 | 48,652 | 80.2% | 2.05 s | **`fast_refusal` violated** |
| 4994078 | 49,058 | 80.2% | 1.34 s | All held |

Both **miss the target of 100**. No request ended bad before the wave. About 11% were bad from then until the replacements were ready, a third of them long answers
that ended late. The exact loss of 20%, which is 14 replicas, has run at this size only in virtual time. With 20 replicas and 4 reclaimed, on cores shared with tests,
one of 232,005 requests was bad, and 1.15% of the streams had a long gap, which breaks `smooth_streams`.

4994078 never predicted a hit if its first evidence was a miss, which a review found. 8d38adc fixes that. `check_long_prompts.py` and `check_warming.py` passed on
llama.cpp with both. With the first, two of the conversation's 11 later turns missed the cache, and with the second none; whether that fault was the cause is not established.

## Not built

- Each replica could publish a price that steers keys. Prices that follow load move keys all the time, and the hit rate can afford
  about 0.1% a second.
- Prompt credit cannot count uncached tokens, which only the agent knows, and 16 workers' shares are smaller than one prompt. So
  conversations use none, and their promise of a fast refusal rests on the agents' slack.

## Real engine

With hashing, two idle conversations whose llama.cpp replica got 30 s of notice then had 505 and 504 of 532 prompt tokens cached.

`examples/real_engine/check_warming.py` repeats that on the final rules, with SmolLM2-135M, three replicas and five conversations. Two replicas were
reclaimed while all conversations were idle. Their next turns had 94 to 96% cached (498 to 514 tokens), as did the turns before the notice (96%).
