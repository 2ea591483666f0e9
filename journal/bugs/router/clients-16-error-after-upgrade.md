# An invalid request behind an upgrade dropped both responses

**Found.** An independent model tester found it. The connection closed without a response.

**Cause.** The second parse ran inside an `except` block, which replaced the context of the callback's error.

**Fix.** The parser runs in a loop, outside that block.

**Test.** `test_invalid_request_behind_an_upgrade_gets_its_error` in `tests/router/test_client_isolation.py`.

**Cost.** None.
