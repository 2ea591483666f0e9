# Agents flushed to closed links (runs-2)

**Found by.** An independent model tester.

**How it showed.** 90 `KeyError` tracebacks in one run, after a router's pause or death.

**Cause.** A flush that was already scheduled ran after its session had been removed.

**Fix.** Closing a session closes its outboxes, and a closed outbox sends nothing.

**Test.** `tests/agent/test_stream_isolation.py`.

**Cost.** None.
