# API keys shared the prompt cache of an overflow endpoint (carried-14)

**Found by.** An independent model tester, in the project's own documents.

**How it showed.** By reading. An endpoint that rejects `cache_salt` got none, and one that ignores it was not noticed. One key could then test guesses of another's prompts.

**Cause.** The agent preferred serving to separating.

**Fix.** Unless `overflow.allow_shared_cache` is set, the agent stays unready on such an endpoint. It runs the attack itself: the same random prompt of 1,536 words under
16 salts. The cache is shared if any repeat reports cached tokens, or if six more in a row take under half the time of a new prompt, and 50 ms less.
The first version sent three prompts twice each, and [failed behind a load balancer](endings-3-balancer-hides-shared-cache.md).

| Rejected | Why |
| --- | --- |
| Put the salt at the start of the prompt | The model would read text that the client never sent, and many templates render tools before it. |
| Serve only the first key, as on llama.cpp | Two agents, or one after a restart, would choose different keys for the same endpoint. |
| Refuse every endpoint that reports no cached tokens | vLLM honors the salt and reports none by default. |

**Cost.** About 28,000 prompt tokens each time an agent becomes ready. An endpoint that ignores the salt is tested again every 10 minutes.
A service whose endpoint shares its cache has no overflow after the upgrade, until its operator sets the option.

**Remains.** A cache that reports nothing and saves under 50 ms on the probe's prompt passes. The fleet's own engines are not tested: the operator chooses them and their flags.

**Test.** `tests/agent/overflow/test_probes.py`, `test_endpoint_with_a_shared_cache_is_used_only_if_that_is_allowed`. No commercial endpoint was tried.
