# A generation has four states and one deadline

## Problem

Each fix of a false or a late hang had added a timestamp or a flag to the agent's `Progress`. It had 20 fields, and a review could not tell which of its three deadlines
decided a case. A prompt counted as queued, being read or lost by different combinations of them in different methods.

## The model

| State | Entered when | Its silence means |
| --- | --- | --- |
| Prefilling | It starts, gets a comment, or is the oldest prompt while the engine reports work | Nothing until its deadline. A long one pauses the measurement. |
| Queued | Its deadline passes without a token | A hang if the engine shows no work. Otherwise it may move, but never fails. |
| Decoding | It gets a token | Missed tokens. Only this state has a speed. |
| Withheld | Others advance by 12 tokens without it, or it is a whole reply | Nothing about the engine. It stalls unless it has a reason to be silent. |

The deadline starts at the predicted time of the next token, and comments extend it. A report of work describes the engine, so it has one deadline there, instead of a copy in each prompt.
When the engine has been silent for too long, the extensions are revoked. The timing of llama.cpp's batches is a class of its own.

## Result

| | Before | After |
| --- | --- | --- |
| Fields of a generation | 20 | 14, and 4 in the batch timer |
| Of those, deadlines and other times | 3 and 4 | 1 and 3 |
| Lines | 337 in one file | 402 in four |

The code did not get shorter. The review had expected that one probe at each deadline could replace the rules for long prefills and comments. We did not build that:
a probe queues behind a long prefill too, so it cannot tell one from a hang. Batch timing did not move into the HTTP adapter either, because its bound applies across generations.

The tests of the old meter pass unchanged. We also ran both meters, with the real prober, against a model of an engine in virtual time, on 2,000 seeds that we had not developed on.
It has chunked prefill at 0.4 to 1 times the rated rate, up to 20% long prompts, and withheld calls. At 20 to 30 s it hangs, loses a stream or goes on working.

| The engine sends | Runs | Hangs found, before / after | Median delay, s | Runs with a false hang | Lost streams found |
| --- | --- | --- | --- | --- | --- |
| Only tokens | 529 | 264 / 264 of 265 | 0.44 / 0.44 | 125 / 125 | 115 / 115 of 127 |
| Comments | 463 | 232 / 238 of 244 | 2.08 / 2.09 | 32 / 32 | 100 / 100 of 105 |
| Reports of work | 498 | 237 / 237 of 237 | 0.43 / 0.43 | 106 / 104 | 108 / 107 of 119 |
| Prefill steps | 510 | 256 / 256 of 256 | 0.43 / 0.43 | 92 / 91 | 126 / 126 of 138 |

Neither failed a working stream. A false hang is any reading below the threshold before the fault. Half of the model's engines prefill slower than rated, and its steps block decoding; we did not analyse these readings further.
The one gain is that comments no longer hide a hang for as long: revoking their extensions needs no probe.

## A wrong guess

At first a comment counted only if it moved the deadline past the prediction, which saved a field. Hangs between two batches then showed 1.6 s sooner. But those 1.6 s are the slack for one
slow batch on a busy CPU, and one more run of 800 had a false hang. So `has_comment` stayed.
