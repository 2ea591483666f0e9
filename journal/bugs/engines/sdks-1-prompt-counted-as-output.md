# A resumed message counted its prompt as output (sdks-1)

**Found by.** An independent model tester.

**How it showed.** After a cut on llama.cpp, a stream of /v1/messages completed at once, with `max_tokens`. Another had 28 tokens under a
limit of 24.

**Cause.** The agent counts a prefix with two streams of one token. If that token is part of a UTF-8 character, llama.cpp omits
`message_start`, which alone has the prompt's count. The agent took the missing count for 0.

**Fix.** The agent then asks for a whole reply, which always has the count. If that has none either, the stream ends with an error.

**Test.** `tests/http_engine/test_fidelity.py`, `test_message_counts_its_tokens_although_a_stream_of_one_token_has_no_count`.

**Cost.** One more request for one token in that case.
