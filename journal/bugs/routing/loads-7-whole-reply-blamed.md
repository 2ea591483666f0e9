# Two unrelated crashes are blamed on a whole reply (loads-7, open)

**Found.** An independent model tester killed the engine of a non-streaming /v1/messages request after 5 s, and the next after 4 s. It got `engine_failed`.

**Cause.** Such a reply shows no token, so only the durations of its attempts are compared, and these count as alike within a factor of two.

**Fix.** None was attempted. A request that does crash engines also takes such different times on replicas with different queues and caches.
A closer comparison would let it crash up to four engines instead of two.

**Test.** `test_whole_reply_is_not_blamed_for_two_unrelated_crashes` in `tests/router/test_failure_limits.py` is expected to fail.
