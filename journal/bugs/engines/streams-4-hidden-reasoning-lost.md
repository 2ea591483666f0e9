# A resume forgot hidden reasoning (streams-4)

**Found by.** An independent model tester.

**How it showed.** With `include_reasoning: false`, a resumed answer had 21 tokens under `max_tokens: 12`.

**Cause.** The reasoning was not in the transcript. So a count of the prefix's text lacked it, and so did the continued prompt: the
model went on without the reasoning that it had done.

**Fix.** Hidden reasoning enters the transcript with the first text, and still never reaches the client. It has a field of its own,
because an agent of 0.2.0 would put the ordinary texts into a non-streaming reply.

**Test.** `tests/http_engine/test_fidelity.py`, `test_continuation_has_the_hidden_reasoning_in_its_prompt_and_its_counts`.

**Other options.** Skipping the count would have corrected the usage, but not the prompt.

**Cost.** Routers store that reasoning. Where the engine cannot continue a message with reasoning, a cut of such a stream is now an
error, as it is with visible reasoning.
