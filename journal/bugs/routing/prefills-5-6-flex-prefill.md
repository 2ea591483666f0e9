# Flex and prefill: a cached prefix (prefills-5) and medium prompts (prefills-6), both open

**Found.** An independent model tester found both while trying to break [the fix of loads-1](loads-1-long-flex-prompts.md).

**prefills-5.** That fix also confines flex requests whose long prompt is cached, since a router does not know what is. On four idle replicas, such a job completed 283 requests instead of 968.
Its share is now rounded to the nearest replica instead of down, which gives it two of the four. The fix was kept, because without it a flex job can refuse all standard requests.

**prefills-6.** Flex prompts just below that fix's limit keep every queue busy, and 20 to 25% of a standard key's long prompts get 429. From the code: flex prefills count
toward the prefill pressure, under which the heaviest standard key gets only idle queues. It predates that fix. No fix was attempted.

**Test.** `tests/router/test_long_prompts.py` has an expected failure for each.
