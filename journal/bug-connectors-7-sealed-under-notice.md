# A replica under notice got streams that it could not hand over

**Found.** An independent model tester found it. They ended with `replica_failed` at the end of the notice.

**Cause.** The router knew fewer of the fields that rule out a resume than the agent, and ignored `engine.withhold`.

**Fix.** It reads those fields and that setting. What depends on the engine's traits or on the length of stop strings is still
unknown to it.

**Test.** `test_stream_that_an_agent_may_seal_is_not_placed_as_resumable` in `tests/router/test_request_fields.py` checks each
field in the agent's lists.

**Cost.** Near a reclaim, such streams are refused more often.
