# A non-streaming reply lost its text from `<tool_call>` on (sdks-2)

**Found by.** An independent model tester.

**How it showed.** With tools on vLLM and no fault, `The <tool_call> tag wraps each function call` became `The `, with `stop`.

**Cause.** The reply is assembled from a stream, whose parser drops what follows the tag if no call does. vLLM's parser of whole
replies returns it as text. The agent generated such an answer again only if a token limit or a stop string had ended it.

**Fix.** If the answer has no call, the agent detokenizes the tokens from its last event with text on. Unless that event has all their
text, the answer is generated again and passes through whole. Without token IDs, that happens if more than the end-of-turn token follows the text.

**Test.** `tests/http_engine/test_fidelity.py`, `test_whole_reply_keeps_text_that_the_streams_parser_takes_for_a_call` and
`test_whole_reply_without_dropped_text_is_generated_once`.

**What remains.** Without token IDs, as with images, the loss is not seen if it lies within the last event with text. A stream has what
vLLM streams, so it lacks that text too.

**Cost.** One request to `/detokenize` for a non-streaming chat with tools and without a call. An answer that ends in markup other than the
end-of-turn token, such as a closing tag of the template, is generated twice.
