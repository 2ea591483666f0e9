# Some half-closed clients got no response

**Found.** The project's journal recorded it. It took TLS, or a second in the accept queue.

**Cause.** Both were taken for a client that had left.

**Fix.** With TLS, a TCP half-close is probed with a write, as in plaintext. A plaintext connection from the accept queue gets a
retryable 503.

**Test.** `test_half_closed_tls_client_gets_its_answer` in `tests/router/test_api.py`, and
`test_half_closed_client_that_waited_for_its_accept_gets_a_refusal` in `tests/router/test_listener.py`.

**Cost.** One send per abandoned connection.

**Not kept.** Serving a client that sends `close_notify` without a FIN. asyncio's clients hang up in exactly this way, and their
IDs would be used up. It remains an expected failure. Both kinds of client send the same bytes and acknowledge
every write, so no probe tells them apart. An nginx that terminated TLS served the first kind, and then did not cancel the second's request.
