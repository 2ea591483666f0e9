# A cut overflow answer repeated its text and completed (billing-1, billing-2)

**Found by.** An independent model tester.

**How it showed.** An endpoint wrote `completion_tokens: 0` in every event but the last. After each of 5 cuts, the client got `t0 t1 t2 t0 t1 t2 t3 ...`
with `stop` (billing-1). An endpoint whose role event had a field of its own, and which then failed, gave the role `assistantassistant` 5 of 5 times (billing-2).

**Cause.** The overflow agent reports an error as `rejected` until the first token, and a router forgets the transcript of a rejected stream.
"Has a token" and "the client has output" were different facts: the agent believed the count of 0, and sent an event with an unknown field at once.

**Fix.**

- A count of 0 beside output is no count, so the event is one token.
- The probe trusts running counts only if each event with output raises them. Otherwise the next replica counts the prefix again.
- Events before the first token are not output. Their own fields go out with the finish reason. The progress that a client asks of llama.cpp still streams.
- `rejected` is not sent after any output.
- An endpoint's error after the first token is a cut without its message. Before, a 402 event behind a withheld call reached the client.

**Failed attempt.** Ignoring every 0 billed one token too many on servers that echo a prefill, since an echo is text without a token. They keep their 0.

**Rejected.** Counting a token for each event whose total does not advance: a server may split one step into a reasoning event and a content event.

**Cost.** A provider's fields of the role event, such as a prompt filter's result, arrive with the last event.

**Test.** `tests/agent/overflow/test_engine.py`: `test_output_is_counted_although_the_running_count_never_advances`, `test_event_before_the_first_token_is_not_output`
and `test_error_event_after_withheld_output_does_not_reach_the_client`. Their 9 cases failed before.
