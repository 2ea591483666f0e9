# With common chat templates, no stream survived its replica (dialects-5)

**Found by.** An independent model tester.

**How it showed.** On llama.cpp with a template that always opens `<think>`, 4 of 4 streams ended with `replica_failed` when their engine was killed. The only sign was a field in the log.

**Cause.** The probe took a message for continued if it added 1 to 4 tokens to the prompt. llama.cpp puts an empty reasoning block before continued content, which can make 5 or more.
Such a stream was then sealed, so no replay was tried either.

**Fix.** There are three parts.

1. The probe reads the rendered prompt, from llama.cpp's `/apply-template` or from vLLM's token IDs. It must end with the prefix, and open no second assistant message. The count remains for servers that
   show no prompt. `/v1/responses` continues if a continued message adds exactly as many tokens there as in a chat.
2. A chat that cannot continue is replayed if its sample is fixed. Routers move it only once its stall has timed out, because an earlier move was [a regression once](known-29-answers-that-do-not-resume.md).
3. Where neither works, the status has a warning.

**Real templates.** We ran llama.cpp 9222 with SmolLM2-135M under the tester's template and 23 from llama.cpp's repository. That tokenizer splits all of their tags, so the counts of the real models differ.

| Templates | Continued before | After |
| --- | --- | --- |
| Qwen2.5, Qwen3, Qwen3-Coder, Qwen3.5, QwQ, GLM-4.6, DeepSeek R1-Distill, V3.1 and V3.2, Mistral Small 3.2, Gemma 4, Llama 3.3, Granite 4.0 | Yes | Yes |
| The tester's, GLM-4.7, MiniMax-M2, Kimi-K2, Kimi-K2-Thinking, Devstral, Ministral 3, Seed-OSS, Nemotron 3, Step 3.5 | No | Yes |
| gpt-oss | No | No |

Under each of the 23 that continue, we cut a greedy chat and a greedy response of 14 tokens twice. All resumed. Under 18 templates every answer was the uncut one. Under Devstral and Kimi-K2-Thinking the wording differed: the small model
sees a reasoning block that the uncut prompt lacked, and once copied it. Under GLM-4.6, Ministral 3 and Gemma 4, a resumed response ran one or two tokens further. We did not trace that; a response's prefix is counted from its text.
The small model cannot write Harmony's format, so the replay under gpt-oss ran only against a mock.

**Rejected.** Continuing Harmony, although its prompt ends with the prefix. llama.cpp renders the text as a final message. If it was the preamble of a call, the call would never come.
A wider range of counts was rejected too: closing a message and opening another can add as few as five tokens.

**Cost.** A few more probes at the start. A stream that needs a replay waits for `stall_timeout_s` on a silent replica, where one with a penalty moved after about a second. Routers of 0.4.0 still move it early.

**Test.** `tests/agent/http_engine/test_templates.py`, `tests/controller/status/test_resumability.py`, and `test_stream_that_needs_a_replay_leaves_a_stalled_replica_only_at_its_timeout` in `tests/router/streams/test_failure_limits.py`.
The tests of continuing and of replaying failed before. The original script and its control pass. On a real service with `--reasoning-format none`, the status had the warning, and a stream survived a killed engine by a replay.
