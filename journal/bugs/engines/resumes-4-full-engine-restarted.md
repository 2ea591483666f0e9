# resumes-4: a full engine was declared failed

**Found by.** An independent model tester, in the first fix of [records-4](records-4-failing-engine-stays-ready.md).

**Symptom.** A server with a bounded queue was failed seven times in 50 s, while its answers kept finishing.

**Cause.** The agent's own requests got 503, and nothing else reset their count.

**Fix.** A finished answer resets the count.

**Test.** `test_full_server_that_finishes_answers_does_not_fail` in tests/http_engine/test_lifecycle.py.

**Cost.** None.
