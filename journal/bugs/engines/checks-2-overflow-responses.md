# No replica continued the overflow endpoint's /v1/responses streams

**Found.** An independent model tester killed the endpoint. 3 of 3 streams of `/v1/responses` failed, and 9 of 9 on the other APIs completed.

**Cause.** The overflow agent skips the fleet's probes, and set only the chat traits. With no `response_shapes`, each response was sealed at its first token.
The skipped probes had a second effect: with an endpoint such as llama.cpp, a response that reached its token limit had the status `completed`.

**Fix.** The agent leaves every shape unsealed, and the continuing replica decides by its own shapes. One more request for a token measures `hides_truncation`.
If the endpoint refuses that request, the agent counts tokens itself, so that a key without `/v1/responses` still becomes ready.

**Tests.** `tests/agent/overflow/test_engine.py`. Its four cases of `/v1/responses` failed before. The tester's script now gets 12 of 12.
The refused probe has `test_endpoint_that_refuses_the_probe_of_responses_is_ready_and_hides_no_truncation`.
