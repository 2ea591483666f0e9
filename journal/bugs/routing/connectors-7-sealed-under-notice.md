# A replica under notice got streams that it could not hand over

**Found.** An independent model tester found it. They ended with `replica_failed` at the end of the notice.

**Cause.** The router knew fewer of the fields that rule out a resume than the agent, and ignored `engine.withhold`.

**Fix.** It reads those fields and that setting. Only the agent knows the engine's traits. So under notice it also
rejects a new stream that it may seal, unless its whole token limit fits, and the router tries another replica.

**Test.** `test_stream_that_an_agent_may_seal_is_not_placed_as_resumable` in `tests/router/test_request_fields.py` checks each
field in the agent's lists. `test_replica_under_notice_gets_a_long_stream_only_if_it_could_hand_it_over` in
`tests/http_engine/test_handover.py` checks the traits.

**Cost.** Near a reclaim, such streams are refused more often. A request that is too old to refuse is still accepted.
