# On Python 3.14, one client's broken TLS connection could close another's

**Found.** `tests/router/test_mixed_clients.py` failed once on Python 3.14 with a `BrokenPipeError` from an in-memory TLS read, which makes no system call.

**Cause.** With OpenSSL 3.4 or later, a failed send leaves its error in the thread's queue. Recent Pythons do not clear it, and
[raise it again](https://github.com/python/cpython/issues/148594) for the next TLS operation that would block. A worker then closes a healthy client or link.

**Fix.** The router empties the queue after each failed operation on a client's socket. Python has no call for that, but a failed `set_ciphers()` does it.

**Test.** `test_broken_tls_connection_leaves_no_error_for_another` in `tests/router/test_client_isolation.py`. Without the fix it fails on Python 3.14.8 with OpenSSL 3.6,
and passes on 3.11 with 3.0. On real processes of 3.14, 1,381 disconnects cut none of 559 healthy streams even without the fix, so the window is narrow.

**Cost.** 8 microseconds per broken connection.
