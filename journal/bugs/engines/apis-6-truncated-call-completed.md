# A call that the token limit truncated was marked completed (apis-6)

**Found by.** An independent model tester.

**How it showed.** On /v1/responses, the response and its call were `completed`, with half of the arguments.

**Cause.** llama.cpp always reports `completed`, and the agent passed that on.

**Fix.** A probe finds such servers. Their response is `incomplete` if it reaches its token limit or fills the context. The last
item of any incomplete response is `incomplete` too, also after a resume.

**Test.** `tests/http_engine/test_fidelity.py`, `test_call_that_the_limit_or_the_context_truncates_is_incomplete`.

**Cost.** On llama.cpp, an answer that ends by itself exactly at the limit is also `incomplete`. OpenAI's `get_final_response()`
raises for a stream that ends in `response.incomplete`.
