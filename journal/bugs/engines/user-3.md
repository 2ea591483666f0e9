# A resume changed `cached_tokens` (user-3)

**Found by.** An independent model tester, as a user who bills by usage.

**How it showed.** A chat of 535 tokens had 534 cached. With its replica killed after six events, the same request reported 0 cached. The reverse happened too:
the agent's own requests for token counts warm the next replica, so a cold prompt could be reported as cached.

**Cause.** The usage was the last engine's.

**Fix.** The transcript's first entry has the first engine's count, and every later replica reports that, also after a non-streaming answer starts again.
That is exact on llama.cpp, SGLang and the simulated engine, which report the count with the first token.

**What cannot be fixed.** vLLM 0.32 puts the count only in its last event, and every engine does so on `/v1/responses` and in a whole reply. It is lost with the engine.
The same holds before the first delivered text, when the router has no transcript.

| Option for a lost count | Verdict |
| --- | --- |
| The last engine's count | The bug. |
| No count | Customers would pay for every token as uncached. |
| A request for one token before each answer, to learn the count | Exact, but it doubles the tokenizing of every prompt and adds a step to every TTFT, for the few answers that are cut. Not built. |
| The prefix index's prediction | Its blocks are 256 bytes or more, it skips requests without a conversation, and it can err either way. Not built. |
| **The maximum: the prompt less one token** | Chosen. The operator, whose machine failed, bears the difference. No client can cause a cut. |

`completion_tokens_details` is still omitted after a continuation. It only divides `completion_tokens`.

**Test.** `tests/agent/http_engine/test_billing.py`.
