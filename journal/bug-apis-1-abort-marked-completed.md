# An answer that vLLM aborted was marked completed (apis-1)

**Found by.** An independent model tester.

**How it showed.** After SIGTERM of the engine, /v1/responses gave 16 to 20 of 60 tokens as `completed`, and the ID was used up.

**Cause.** vLLM reports an abort as `completed` there. By the source of 0.32, a non-streaming chat or message that has a tool call
also hides it, as `tool_calls` or `tool_use`.

**Fix.** After such an ending, the agent requests one token of a streamed chat. A server that is shutting down aborts it or is
gone, and the answer is then cut.

**Test.** `tests/http_engine/test_fidelity.py`, `test_answer_that_a_shutdown_aborts_is_never_complete`.

**Cost.** Except on llama.cpp, the end of these answers waits for one short request, which queues on a full engine. A whole answer
that ends during a shutdown is also cut. An abort without a shutdown, as by vLLM's development endpoints, is not detected.
