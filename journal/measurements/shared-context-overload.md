# Overload on llama.cpp with a small shared context

When slots that share one context have filled it, llama.cpp fails every running request. The question was whether a client ever sees that.

`examples/real_engine/check_overload.py` runs the whole service with two replicas of llama.cpp 9222 and SmolLM2-135M, each with 8 slots on one context. For 90 s, 24 clients of OpenAI's SDK
send chats, a quarter of them non-streaming, and wait for `retry-after-ms` after a refusal. An answer is complete if it has exactly `max_tokens` tokens and one `finish_reason`. Each row is one run on five reserved cores.

| Context | Tokens per request | Complete | Retryable refusals | Any other ending | Streams moved after a full context | Steal time |
| --- | --- | --- | --- | --- | --- | --- |
| 1,024 | 90 to 400 | 70 | 439 | 0 | Not counted | 0.1% |
| 512 | 100 to 300 | 41 | 589 | 0 | 83 | 6.7% |

The first run had the server's log switched off, so it does not show that the context ever filled. The check now requires the server's message, which the second run's logs had on 104 lines.

Two moves per answer is a high cost in repeated prefill. The agent learns that the context is shared only from the first such failure, and it cannot know how long an answer will be.
