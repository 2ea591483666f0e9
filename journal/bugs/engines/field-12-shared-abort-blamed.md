# A full KV cache was blamed on the requests (field-12)

**Found by.** An independent model tester.

**How it showed.** An engine aborted all its answers when its cache was full, in other words than llama.cpp's. Six harmless requests all got `engine_failed`.

**Cause.** The agent recognized an overflow only by one message. So it never learned the size, the resumes overflowed again, and each stream's failures looked alike to its router.

**Fix.** After an error with a message, the agent waits 0.25 s. If over half of the running answers have got the same message, at least one of them after a token, and the server still generates, none of them is to blame.
They are cut as `unavailable`, which routers of 0.4.0 understand too. If the server has no metrics and the prompts make up half a context or more, the agent also takes the memory to hold one context, or the
prompts that had fitted if that is more. Since that is a guess, the size doubles every 10 minutes without such an abort.

The router got [its own change](../routing/loads-7-whole-reply-blamed.md), for engines that die.

The first version [took invalid requests for such an abort](endings-2-invalid-requests-shrink-memory.md).

**Rejected.** More patterns for the message: the next server has other words. A free `handover`, as for llama.cpp's message: a request that causes such aborts could then do so without end.

**Cost.** A stream whose engine sends an error beside other answers resumes 0.25 s later, and up to 2 s later if the server then hangs. A request that makes a surviving server abort everything gets a retryable error after four attempts, instead of `engine_failed` after two.

**Test.** `tests/agent/http_engine/test_kv_monitor.py`, `test_error_that_ends_most_answers_of_a_working_server_blames_none`. In the original script, 6 of 6 requests now complete.
