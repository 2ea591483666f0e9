# Replicas under notice refused coding agents' streams (apis-4)

**Found by.** An independent model tester.

**How it showed.** With a notice of 120 s on both replicas, an idle fleet gave 429 to every /v1/responses and /v1/messages stream
with a large token limit.

**Cause.** Routers took every such stream for one that cannot be handed over, and so required time for its whole limit.

**Fix.** Agents report which of the two APIs their engine continues. Routers and agents read the fields of a request with the same
rules, in `protocol/resumability.py`.

**Test.** `tests/http_engine/test_handover.py`, `test_replica_under_notice_gets_a_long_stream_only_if_it_could_hand_it_over`.

**Cost.** A new field in the agent's status. The original script also expects 200 on /v1/messages, which its server, like vLLM,
cannot continue. That stream is still refused, since the end of the notice could cut it.

**Open.** No rule admits that stream safely. At admission, an answer of 3 s and one that uses its whole limit are the same request. Admitting both would cut the second
at the end of the notice, which the routing guide rules out. A lower limit would truncate it, and withholding it until its end would miss the TTFT target.
`test_idle_fleet_under_notice_admits_a_stream_with_a_large_token_limit` in `tests/router/test_spare_capacity.py` is expected to fail.

## After 0.3.0

The original script passes unchanged: `/v1/messages` is served as a chat, and `/v1/responses` [continues as one](../../decisions/parser-probes.md) on its server.
The expected failure remains for a stream that no engine can continue, such as one with `logprobs`.
