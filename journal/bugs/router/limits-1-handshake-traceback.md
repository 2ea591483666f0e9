# limits-1: a peer that left during the handshake caused a traceback

**Found by** an independent model tester, in [the check before 0.4.0](../../measurements/independent-check-release.md).

**Cause.** `LimitExchange.serve_peer` let the WebSocket handshake's `ClientConnectionResetError` reach aiohttp, which logs it with a traceback. It was harmless, but [a traceback now fails a run](../simulator/review-12-checker-blind-spots.md).

**Fix.** The handler ends quietly. It costs nothing.

**Test.** `test_peer_that_disconnects_during_the_handshake_is_no_error`, which was an expected failure.
