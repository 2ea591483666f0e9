# A TLS connection that went to a sibling was read as plaintext

**Found.** An independent model tester found it. With one busy worker, 79 to 101 of 300 handshakes failed, and the TLS port
answered plaintext requests.

**Cause.** Only the poller's first callback started the handshake. The receiver of a handoff calls `receive()` directly.

**Fix.** `receive()` itself starts the handshake, so no caller can read before it.

**Test.** `test_handed_off_connection_of_a_tls_port_is_never_read_as_plaintext` in `tests/router/test_listener.py`. In the
tester's case 300 of 300 handshakes succeed over 298 handoffs.

**Cost.** None.
