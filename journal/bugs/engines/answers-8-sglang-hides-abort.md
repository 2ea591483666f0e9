# SGLang reports an aborted answer on /v1/messages as complete (answers-8)

**Found by.** An independent model tester, as a lead. It repeats on SGLang 1.0.2, run on a CPU with PyTorch's kernels: after
`/abort_request`, a stream and a whole reply differ from a natural end in no field.

**How it showed.** An answer that SGLang aborts ends with `end_turn` and `message_stop`, so the client gets it as complete.

**Cause.** That endpoint maps every finish reason without an Anthropic equivalent to `end_turn`. Its other three endpoints report the
abort. SIGTERM waits for the answers, and an abort with a status, such as a timeout, becomes an error. What remains is an abort through
the server's own API: `/abort_request`, `/pause_generation` or a weight update. A status that reaches the HTTP process as a plain
integer is lost in a stream too. By reading, that happens with multimodal models, whose internal messages use MessagePack.

**Why it is not fixed.** Only a line of the server's log differs from a natural end, and the request has no field that would add more.

| Option | Why it fails |
|---|---|
| The request for one token that detects vLLM's aborts | It succeeds after `/abort_request`, and only waits during a pause. |
| `sglang:num_aborted_requests_total` | It is off by default, counts the agent's own cancellations, and omits the scheduler's aborts. |
| Looking for the end-of-turn token in `output_tokens` | Tags and other tokenizations of the same text change the count by more than one. |
| Serving /v1/messages through the chat endpoint | It would work, but is a new translation of a whole API. |
| Refusing /v1/messages on SGLang | It would end all use of that API there, although no answer is wrong unless the server aborts one. |

**Failed attempt.** SGLang checks stop strings before its end-of-turn tokens. With `<|im_end|>` as an extra stop sequence, a natural end
reports `stop_sequence` and an abort still `end_turn`, streaming or not (`experiments/http_engine/end_of_turn_as_stop.py`). But that breaks
answers without any fault, so the agent does not use it:

- It also matches text that spells the token, once the server's window of tokens is long enough. With a client's own stop sequence,
  `end = '<|im_end|>' # marker` became `end = '`, and looked like a natural end. By the source, speculative decoding widens that window too.
- By the source, an answer that ends with another of the model's end tokens, or inside its reasoning, still reports `end_turn`. It would
  fail on every retry, and no endpoint lists those tokens.

**Test.** `tests/http_engine/test_endings.py`, `test_abort_that_is_reported_as_end_turn_is_never_complete`, is expected to fail.

## After 0.3.0

The agent now [serves that API as a chat](../../decisions/messages-through-chat.md), whose `finish_reason` shows the abort. The test above passes.
