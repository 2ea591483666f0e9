# HTTP/2 clients behind HAProxy took a cut answer for a whole one

**Found.** An independent model tester found it. When a worker died, curl exited with 0 and the OpenAI SDK raised nothing, after
32 to 64 of 900 tokens.

**Cause.** The configuration offered `h2`. There, HAProxy 2.6 ends a response that lacks its last chunk like a whole one.

**Fix.** It offers only HTTP/1.1, and refuses the HTTP/2 preface.

**Test.** `test_client_that_offers_http2_sees_the_cut_of_a_stream` in `tests/deploy/test_proxy_endings.py`. In the tester's case
curl now exits with 18, and the SDK raises.

**Cost.** A client needs one connection per concurrent request, as it does without HAProxy.
