# A cut after reasoning that ended in a newline was not resumed (apis-7)

**Found by.** An independent model tester.

**How it showed.** /v1/messages ended with `replica_failed` if the last event had visible text and trailing whitespace.

**Cause.** The typed relay had its own, simpler copy of the rules for holding text, which could not split an event.

**Fix.** All four APIs use `HeldText`.

**Test.** `tests/http_engine/test_typed_apis.py`,
`test_text_is_delivered_without_the_trailing_whitespace_that_a_template_would_trim`.

**Cost.** Such an event arrives as two.
