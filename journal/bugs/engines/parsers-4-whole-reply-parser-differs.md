# A non-streaming reply lacked a call after text, or text after a call (parsers-4)

**Found by.** An independent model tester.

**How it showed.** On vLLM with `llama3_json`, a call after text arrived as text. With `hermes`, an unparsable call after a valid one was
dropped, where vLLM returns both as text.

**Cause.** The reply is assembled from a stream, and vLLM has another parser for whole replies.

**Fix.** An answer whose text has the keys of a call in JSON is generated again and passes through whole.

**Test.** `tests/http_engine/test_leading_calls.py`, `test_whole_reply_whose_text_spells_a_call_is_left_to_the_parser_of_whole_replies`.

**What remains.** Tokens without output follow every call, and the agent does not know a parser's closing markup. So it does not see text
that is dropped there. That has a test that is expected to fail. Passing every non-streaming chat with tools through whole would end all
such differences, but none could resume or show its progress. That was not tried.

**Cost.** A non-streaming answer with tools that only shows such JSON is generated twice.

## After 0.3.0

Every non-streaming chat with tools now passes through whole, except on llama.cpp, which has one parser. That deleted the search for dropped text and the
second generation of sdks-2, sdks-7 and connectors-4, whose tests still pass. Such a request starts again after a cut, and shows no progress.

That fix opened another fault, which we found by reading vLLM's source. Its whole reply reports `tool_calls` even if `/abort_requests` or `/pause` ended it between two calls,
and the check of apis-1 sees only a shutdown. The stream that the agent used to read showed the abort. The agent now asks for the reply's token IDs, and requires a stop
string, the token limit or an end-of-turn token. It learns that token by forcing it once with `allowed_token_ids`, so later replies need no request of their own.
The test is `test_whole_reply_that_is_aborted_between_its_calls_is_never_complete`.
