# sdks-3 remained with `include_stop_str_in_output` (parsers-1)

**Found by.** An independent model tester.

**How it showed.** With `stop` and that field, a continuation that vLLM's parser dropped still completed.

**Cause.** The check was off unless the agent itself had asked for the stop string's text, although that text is as visible if the client asks.

**Fix.** On vLLM the check applies whatever the stop strings are.

**Test.** `tests/http_engine/test_leading_calls.py`, `test_chat_whose_continuation_is_taken_for_a_call_is_generated_again`.

**Cost.** That of sdks-3.
