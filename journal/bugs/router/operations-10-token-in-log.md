# The admin token reached the log

**Found.** An independent model tester found it. A token with a trailing CR in curl's header appeared in each role's log.

**Cause.** aiohttp logs its parser's error, which quotes the invalid line.

**Fix.** The admin server's logger records only the type of such an error.

**Test.** `test_malformed_request_leaves_no_token_in_the_log` in `tests/runtime/test_admin.py`.

**Cost.** The log no longer shows what was malformed. The response still does.
