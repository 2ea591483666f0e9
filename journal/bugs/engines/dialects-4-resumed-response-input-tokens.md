# A resumed response had too many input tokens (dialects-4)

**Found by.** An independent model tester.

**How it showed.** On llama.cpp, under a template that gives a continued message an empty reasoning block, `input_tokens` was 48 after a cut, and 38 without.

**Cause.** The agent subtracted the text's tokens from the continuation's prompt, so the template's tokens stayed.

**Fix.** The agent counts the client's own prompt, and reports that. `reasoning_tokens`, which covered only the continuation, now includes the prefix's reasoning.

**Rejected.** Carrying the count in the transcript, as chats do: a response reports its usage only in its last event.

**Cost.** A third request for one token when a response that has only text resumes. Its prompt is the start of the continuation's, so the prefill is reused.

**Test.** `tests/agent/http_engine/test_responses.py`, `test_resumed_response_has_the_usage_of_the_clients_prompt_and_all_reasoning`. It failed before.
The recordings of real servers lack the new request, so it gets the recorded reply to the same prompt.
