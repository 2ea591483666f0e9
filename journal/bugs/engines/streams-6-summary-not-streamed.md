# /v1/responses did not stream with a reasoning summary or log probabilities (streams-6)

**Found by.** An independent model tester.

**How it showed.** All text arrived at the end of the answer, after 8.2 s.

**Cause.** Every event that was not plain text was taken for a tool call, which withholds the rest of the answer.

**Fix.** Such an event in a message or in reasoning is delivered, and seals the stream. The same holds for citations on
/v1/messages.

**Test.** `tests/http_engine/test_typed_apis.py`, `test_summary_and_log_probabilities_stream_and_seal`.

**Cost.** A cut of such a stream is an error. Before, the answer started again unseen.
