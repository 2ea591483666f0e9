# An image for a text-only llama.cpp counted as a failure of the engine

**Found by.** An independent model tester, as a lead.

**How it showed.** `/v1/messages` gave 502, and `count_tokens` a retryable 503, so clients retried a request that can never succeed.

**Cause.** llama.cpp reports "image input is not supported" with status 500. The agent cut the request, and the router tried another replica.

**Fix.** That message, and the one for audio, are a 400.

**Test.** `tests/agent/http_engine/test_messages.py`, `test_image_for_a_text_model_is_the_requests_fault`. It failed before.
