# SGLang reports an aborted answer on /v1/messages as complete (answers-8, open)

**Found by.** An independent model tester, as a lead. It is confirmed in the source of SGLang 1.0.2, and was not run.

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

**Test.** `tests/http_engine/test_endings.py`, `test_abort_that_is_reported_as_end_turn_is_never_complete`, is expected to fail.
