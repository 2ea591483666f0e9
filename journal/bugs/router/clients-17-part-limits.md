# Two body limits were off by one

**Found.** An independent model tester found it. 20,000 content parts were refused, and 1,001 images accepted.

**Cause.** The message counted as a part, and images were checked before the increment.

**Fix.** Only the parts of a message count, and each count is checked after it grows.

**Test.** `test_limits_on_content_parts_are_exact` in `tests/router/test_json_limits.py`.

**Cost.** None.
