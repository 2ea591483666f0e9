# A few invalid requests made an idle replica refuse valid ones (endings-2)

**Found by.** An independent model tester, as a regression of the fix of [field-12](field-12-shared-abort-blamed.md).

**How it showed.** Six requests that llama.cpp rejects with the same 500 reached a replica together. They got retryable errors, and 45 s later 2 to 4 of 6 valid requests got a 429 on an idle fleet.

**Cause.** Equal messages for most running requests counted as an abort, although none had begun. The agent then took the memory to hold about one context.

**Fix.** An abort must have interrupted an answer that had a token. llama.cpp is exempt, because it names its overflow, and it also fails single answers at their end with equal messages.
A guessed size now doubles every 10 minutes, instead of growing by its first value.

**What remains.** On another server without metrics, requests that fail alike in mid-answer, and are most of what it runs, still lower its limit for a while.

**Cost.** An abort that meets only whole replies or prefills is not recognized. The router's own rules then apply.

**Test.** `tests/agent/http_engine/test_kv_monitor.py`: the case with three rejections, and `test_llama_cpp_gets_no_size_from_another_error_than_its_overflow`. Both failed before.
