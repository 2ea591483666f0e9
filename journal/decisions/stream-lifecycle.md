# A stream's life in the router

## Problem

At 8852ef3 the router understood answers. It stored text, composed events, judged stalls from the text's length, and
knew which request fields could resume. Four classes wrote a `Stream`'s fields. Each new kind of answer (reasoning, tool
calls, token IDs, another API) would have needed router code, and a profile put a fifth of a worker's time into building events.

## Options

| Option | Result |
| --- | --- |
| Labelled chunks on the link, events composed in the router | Not built. Every label and dialect becomes a branch in the send loop. |
| Keep the bytes sent to the client as the resume state | Not built. An event has about 190 bytes for 20 of text, and token IDs may not go to the client. |
| The agent composes HTTP chunks, and adds an opaque transcript entry to each | Built. |
| Keep whole frames, and decode them only after a cut | Not built. One long answer would retain every frame of its link, so it needs compaction anyway. |
| Hand entries to their streams once per 32 frames | Built. A stream's objects are loaded once per batch, and a cut decodes at most 32 frames. |

The two built options were not timed apart. docs/reference/performance.md has their sum with the shorter request path.
`/v1/messages` and `/v1/responses` then needed nothing in the router but their error formats.

The invariant is that a stream which leaves a link has been given exactly the output that its transcript describes. The old
code dropped queued chunks and generated them again. Now they are written first, since the entries are recorded on receipt.
A property test mixes urgent frames, merged frames, partial sends and cuts.

## Requests that crash engines

A stream survived three failures and the SDK retried the 503 twice, so one prompt crashed 6 engines of 6. A limit of two
engine failures stops that, but also ends a long answer that meets two unrelated crashes. A request that causes a crash does
so at about the same point of each attempt, so the second failure is blamed on it only if both came before the first token, or both
after it, and their times differ by at most a factor of two plus a second. The error is a 502 with `x-should-retry: false` and the engine's message. A refused connection
is `unavailable`, and is not blamed on the request.

The independent check broke the first version twice:

| Input | Result | Change |
| --- | --- | --- |
| A healthy stream moves to the same replica as the crashing request | Blamed, 1 of 18 streams: only "no later than last time" was tested | The comparison above, in both directions |
| A request takes the whole machine down | 18 machines in 13 s: a resume lost before its first token counted as an eighth of a failure | The agent confirms a resume at once, and only an unconfirmed one is cheap. Three consecutive deaths or hangs before the first token end the request, unless the worker saw another between them, as it does in a wave. |
| The same rule with a limit of two, and half of six idle engines hung | 2 of 16 healthy requests failed, since they found the hangs themselves | The limit of three |
| Engines that answer 503, or refuse the connection | 25 attempts per request. With each counted as a failure, a healthy stream alternated between two dead engines. | Each counts, and a stream avoids every replica that it has left |

What remains: a bystander that is as new as the crashing request, and follows it, fails with it. A request that crashes engines
at a given context length reaches three, and one that takes machines down in mid-answer reaches four.

## Where a resumed stream's pause goes

At full fleet and `--stream-scale 0.05`, the assistant scenario's streams paused for 1.00 to 1.17 s at p99 after a kill and 1.8 to 3.1 s
after a hang, though they reached the next engine within 0.24 s and 1.42 s. The first guess was a resume onto a replica that fails next.
That happens, but the tail is prefill. `--stream-scale` divides the prefill rate and the prompts by 20, and leaves the answers whole. A
resume must read the answer so far, at 8,000 tokens/s instead of 160,000, and the streams that are open at a fault are biased toward
long ones. Drawn from the scenario's lengths, prefill and the first token alone take 0.99 s at p99 for a kill at 200 s, and 1.2 s for a hang at 300 or
380 s. At the unscaled rate they take 0.26 s. The report's `resume_gap_s` has the pauses, and `python -m experiments.resume_trace D` splits them.

These runs have about 34 replicas in five regions, on 4 cores. The fleet is nearly full, and refuses requests during faults. One run each:

| Answers | Prefill rate | Pause after a hang: p50, p99 | A resume's wait behind other prefills, p99 |
| --- | --- | --- | --- |
| Up to 750 tokens | Scaled | 1.44 s, 1.76 s | |
| Up to about 6,000 | Scaled | 1.60 s, 2.65 s (invalid: generator lag of 20.5 ms, and 2.4% long gaps) | 0.73 s |
| The same | Unscaled, with whole prompts | 1.46 s, 1.72 s | 0.10 s |

Their p99 after a kill, 1.3 to 1.8 s, says nothing: faults came every 12 s, and the checker gives a stream's longest gap to its first fault, also
if a later hang caused it. With kills alone (half of a region in 2 s, short answers, three seeds, alternating):

| Choice of replica | Resumes onto a replica that died within 2.5 s | Pause, p99 |
| --- | --- | --- |
| Least cost | 32 of 535, 29 of 405, 27 of 425 | 0.54, 0.50, 0.53 s |
| **The dead replica's region costs one more `first_token_s`** | 0 of 507, 4 of 434, 0 of 427 | 0.50, 0.51, 0.54 s |

The p99 did not move. The change is kept because each second cut repeats a prefill and uses one of a stream's three failures.

Not built: moving streams sooner after a hang, which would buy about 0.3 s here and make every short stall of a real replica cost its prompts' prefill;
and spreading the resumes of different workers, which choose the same emptiest replica at the same moment and queue there.
A worker's estimate of the answer's length, 8 transcript bytes per token, is by calculation up to 5 times too high for reasoning and token IDs.

## Comments

The agent could send the comments, but a stream also waits for a replica and for the ledger. Sending one to every stream
each 4 s would add 3% to the sends. So a link notes the IDs in its frames, and every 1.5 s the others get a comment. A stream's first
3 s get none, since the head would turn an engine's 400 into an event.

## Evicting flex requests without a late refusal

A lack-of-capacity error before the first content is a refusal, and is due within 200 ms. Agents evicted any flex request that had
a first token, also one whose client had nothing: a non-streaming request, or a withheld tool call. In the audit's `flex-eviction`
case, 86 such requests got a 429 after 0.2 to 6 s.

| Option | Result |
| --- | --- |
| Send the head, then an error event | Not built. It is the same refusal under another status. |
| Suspend the request, and resume it when there is room | Not built. An admitted request would wait in a queue past the TTFT target. |
| **Evict only after output, and bound the other flex requests** | The case passes: 3,014 attempts and 60 evictions. That was one run, at a load of 3.2 per core. |

The bound is the gap between a replica's target and its credit, 19% of the rated streams, so these requests take no credit
that standard ones need. When their replica is lost, they resume as standard requests do. There are two costs, neither measured at full scale.
Non-streaming flex requests alone cannot fill a headroom of 35%. In a sudden shortage, they slow a full replica by up to 15% until they end.

## Held text at the end of an answer

Text that might begin a stop string went out with the completion marker, and so waited 7.35 s for a paused ledger. It is now a field
of `Finish`, which the worker writes before it commits. As an ordinary output it would need a transcript entry, and a link that broke before
`Finish` would resume an answer that had already met its stop string. Text beside a withheld call still waits with that call,
and so do the last held events of `/v1/responses` and `/v1/messages`.
