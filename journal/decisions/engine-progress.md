# Telling a working engine from a hung one

## Problem

The router moved any stream that had no token for 4 s, and the agent counted a late first token as a hang. A prompt of 100,000
tokens at 20,000 tokens/s was prefilled four times, and one of 180,000 failed. An idle engine was never tested, so a hung one
counted toward the floor. A real hang must still move streams within about a second.

## Options

| Sign of work | Verdict |
| --- | --- |
| The engine's CPU time | Rejected without a trial. A hung GPU server often spins, and an attached server may be remote. |
| Its health endpoint | Rejected earlier (replica-health.md). |
| Every pending prompt explains silence until it is due | Rejected by calculation. At 50 requests/s one is always pending, which adds about 0.55 s to each hang. |
| Subtract prefill time from the expected tokens | Rejected by calculation. At 36% prefill utilization, an engine that decodes meanwhile and has 60% of its speed would read 94%. |
| Only a prompt whose prefill outlasts the speed window suspends the measurement | Built. Shorter ones are part of the rated figures. |
| Comments and progress events extend a prompt's due time | Built. |
| A cold prefill timed at the engine's start | Built. The first long prompt comes before any rate has been observed. |
| A probe while streams are silent, or the engine is idle | Built. If it gets tokens, the silent streams are stalled or withheld, and the engine is not hung. |

Due times use the whole prompt, since the agent only guesses what is cached. A guess of "cached" still explains silence, but
not slowness. Otherwise conversations, whose prompts are all long, would hide a slow replica.

## On llama.cpp

`examples/real_engine/check_long_prompts.py`, with SmolLM2-135M on one thread per replica and the figures of `spotmesh init`
(500 prompt tokens/s, where the engine managed 60 to 160).

| Version | Slow prefill | Other user's longest TTFT |
| --- | --- | --- |
| First | 134 s, run once | 130 s |
| A late prompt behind a long prefill may move | 47 s (a shorter prompt), run once | 1.4 s, over 87 answers |

In the first run a short request shared the replica with the long prompt, which llama.cpp then put into the same batches. The engine
was working, so nothing moved. A prompt without a token loses nothing by moving, so the agent now reports it as a stall that
may move but never fails. Streams that already have tokens stay, and wait for the prefill.

On three shared cores the check later failed with a 429 for the short request. A replica read as slow at 27% of its peer's speed, and the conversation
moved off it at the price of 16 s of prefill, which blocked the other replica. The slow one then refused a 12-token answer, since the delay counted a
margin of 1 s as generation. Now a stream leaves a slow replica only once the delay equals a new prefill, and a cached turn stays by the same comparison.
The next run passed, with 155 short answers within 0.57 s. Its long prompt still moved three times, at 75 s each: the engine's steps took over a second,
which cannot be told from a hang.

## A frozen reading

The first version dropped every sample that a long prefill excused. In the first full-scale run of conversations such prompts were nearly
always pending, so one low reading stayed in force until routers moved the replica's streams, which then missed their caches. One of 28 routers
logged 2,541 moves for slowness and 1,845 for stalls in 450 s, with no slow replica. An excused sample now counts if it raises the speed,
and a late prompt moves only from a queue of several seconds.

## Comments from a hung server

The independent check hung a mock whose HTTP layer kept sending comments. Status stayed healthy and streams never ended. Comments now explain
an engine's silence only for a bounded time without any token, during which a probe can supply one: 1.5 s if an answer is in progress, and
60 s otherwise. If the probe gets tokens, the commenting stream may stay for `opaque_timeout_s`.

## What remains

Comments that keep arriving during a long prompt's prefill hide a hang for `opaque_timeout_s`. Comments 10 s or more apart, on a short prompt without tools,
do not prevent a move, though on an engine that answers probes they no longer end in an error. An engine that hangs during a long prefill is noticed only when that is due, at twice its predicted time. The idle probe takes a
slot of llama.cpp every 3 s; the conversation above kept its cache in all 12 turns, with four slots.
