# One number in a body hung its request or ended the worker

**Found.** An independent model tester found it. An `n` of 4,300 digits got no response. Pipelined, it ended the worker and all
its streams.

**Cause.** Formatting the number raised `ValueError`. Only `ApiError` was caught, and the deadline sweep dispatches requests from
the tick task.

**Fix.** Numbers may have 400 digits. Any other exception while reading, dispatching, resuming or ending a request ends that
request with 500 `internal_error`, or that event. The log gets the type and stack, but not the message, which may quote a prompt.

**Test.** `test_unexpected_exception_ends_only_its_request` in `tests/router/test_client_isolation.py` injects an exception at
four stages. `tests/router/test_json_limits.py` has the number.

**Cost.** None.
