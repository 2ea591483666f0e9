# An unknown field in a delta stopped the stream (billing-20)

**Found by.** An independent model tester.

**How it showed.** An endpoint added `token_id` to each delta. All 400 tokens arrived in one event after 16 s.

**Cause.** Every field other than text counted as a tool call, and was withheld until the completion marker.

**Fix.** Only `tool_calls` and `function_call` are calls. Other fields travel with the text of their event, outside the transcript, so the answer still continues.
A delta that has only such fields waits for the next text or the end. It may be output that no replica can continue, such as a `refusal`, and a cut must not repeat it.
`include_reasoning: false` also removes `reasoning_details`.

On `/v1/responses`, an unknown event had the same effect. One that belongs to no item and has no delta now travels with the next text.

**Rejected.** Sealing the stream at an unknown field would have made every answer of such an endpoint unresumable.

**Cost.** One set comparison for each event, which three alternating runs did not show: 7.2 to 11.7 µs per token, and 7.4 to 10.0 µs before. An event with such a field is not merged with its neighbors.

**Test.** `tests/agent/overflow/test_engine.py`: `test_unknown_field_of_a_delta_is_streamed_with_its_text` and `test_answer_with_unknown_fields_in_its_deltas_is_continued` failed before.
