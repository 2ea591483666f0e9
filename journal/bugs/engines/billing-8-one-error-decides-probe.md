# One 502 made all keys share the overflow endpoint's cache (billing-8)

**Found by.** An independent model tester.

**How it showed.** An endpoint that honors `cache_salt` failed one probe, or rejected only `continuous_usage_stats`. A second key then got 400 of 406 prompt tokens from
the first key's cache. Nothing was logged.

**Cause.** One request probed both fields, and any error counted as a refusal. All probes of the fleet's engines had that rule, so one error could also switch off
the allowlist of fields, resumption, or the check for hidden aborts, until the engine's next start.

**Fix.** Each field has its own probe. `try_request` takes an error for a refusal only after two 4xx or three other errors, with a successful plain request between them.
If that request fails, all probes start again. A 5xx of `/v1/models`, which decides the allowlist, is never an answer.

**Failed attempt.** The new test, which fails each request of the probes in turn, found one more: a single 404 of the first chat made the agent take the model for a base model.

**A regression.** The parsers' probes each asked for `/tokenize` again, which the repeats turned from 10 requests into 30 on a server without it. The mock of three earlier scripts (apis-1, -4 and -5) takes 3 s for each,
so their service was not ready within 150 s. Those probes now use the one result of the tokenizer's own probe.

**Rejected.** Never concluding from a 500 or a closed connection. Servers refuse features in both ways, so the agent would never become ready.

**Cost.** Each missing feature costs two or four more small requests at an agent's start.

**Test.** `tests/agent/http_engine/test_probe_failures.py`, and `test_salt_is_sent_unless_the_endpoint_keeps_rejecting_it` in `tests/agent/overflow/test_probes.py`. Both failed before.
