# Resuming an answer on a real model server

This describes the first design, for plain text. resumable-answers.md replaced its handling of whitespace and token IDs.

## Problem

A router resumes a cut stream from the text that the client has seen. The simulated engine continues exactly. Real
servers differ by version and by chat template: field reports show vLLM rejecting a prefix that ends in whitespace
(issue 9547), repeating the prefix (issue 10111), and ending streams at shutdown with status 200, `abort` and `[DONE]`
(issue 57082). Each of these yields a wrong answer that looks complete.

All measurements below use llama.cpp build 9222 with SmolLM2-135M-Instruct on a shared 32-core machine. vLLM 0.36.0
and SGLang 1.0.1 were read, not run.

## Knowing how a server continues a message

| Option | Verdict |
| --- | --- |
| A setting that names the engine | Not built. Trimming belongs to the chat template and echoing to the version, so the name does not determine either. |
| Detect an echo in each answer | Not built. After the prefix `a a a`, an echo and a true continuation are the same bytes. |
| Resume from token IDs | Not built. It would be exact, but SGLang rejects `return_token_ids` in streaming chats, and routers would carry IDs on the per-token path. |
| Measure the server once, before it is ready | Chosen. |

The probe is three one-token requests. It compares `prompt_tokens` without a prefix, with one, and with one that ends in
a newline, so it does not depend on what the model writes. A server that it cannot classify is not resumed.

**Wrong guess: a non-streaming probe describes a stream.** The first probe did not stream. It passed every test
against the stand-in server, and failed the first real resume. llama.cpp repeats the prefilled message in a
non-streaming reply and omits it from a stream. The agent expected an echo, saw other text, and ended the stream with an
error, which was the right way to be wrong. The probe now streams, and the stand-in has the same quirk.

## Counting tokens

A script (`experiments/http_engine/resume_sweep.py` at 8852ef3) resumed three greedy answers of 48 tokens at every event
boundary, and compared text and usage with the uncut answer.

| Counts from | Python answer | Shell answer | Japanese answer |
| --- | --- | --- | --- |
| `usage` in each event, else one token per event | 48 of 48 | 46 of 48 | 0 of 27 |
| The same, plus llama.cpp's `timings_per_token` | 48 of 48 | 46 of 48 | 27 of 27 |

**Wrong guess: one token per event is close enough where a server ignores `continuous_usage_stats`.** llama.cpp
withholds a token until its character is complete, so the Japanese answer had 27 events for 48 tokens. Every resume
undercounted the prefix and so ran past `max_tokens`.

The two remaining differences follow a blank line. The model had written two newline tokens; the second server
most likely tokenizes them as one, after which the model writes another newline and goes on differently. Only token IDs
would remove this. Always dropping trailing whitespace from the prefix would hide it at temperature 0, but under
sampling the model often would not write the same whitespace again, and the stream would fail. The agent does that only for
templates that trim anyway.

That path is tested only against the stand-in. With a template that applies `trim`, this build of llama.cpp still
kept the whitespace of the continued message.

**Wrong guess: a 16-bit KV cache changes greedy choices between prefill and decode.** The sweep gave the same 121 of
123 with the default cache and with a 32-bit one.

## Smaller decisions

- Finish reasons are an allowlist. The field reports name `abort` and `error`; SGLang's source also has
  `server_interrupted`.
- Liveness polls `/v1/models`, because SGLang's `/health` generates a token. A timeout is never a failure.
- Each request has its own connection. On loopback that is cheap, and a reused connection that the server is closing
  would count as a failure of the replica.
- With `n=2`, llama.cpp may send choice 1 first, which makes the Python SDK's `stream()` helper raise `IndexError`, with
  or without spotmesh. It also sends one usage event per choice; the agent forwards the last.

## Results through the whole service

`examples/real_engine/run.sh` kills the generating server with SIGKILL after 20 events. In all four cases (Python and
Node SDKs, chat and completions) the text and usage matched the uncut answer, and the longest gap between events was
0.11 to 0.15 s. A cut JSON-schema answer raised `APIError`. After a client hung up, llama.cpp's slot was free in 0.07 s
(one run).
