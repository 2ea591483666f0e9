# transport-3, transport-5: a closed Python stream ended as if whole, or could not be closed

**Found by** an independent model tester.

**How it showed.** A timer closed a stream between two chunks, and the consumer read on. The loop ended without an exception, with about 5% of the text, in 18 of 18 streams (transport-3).
A close while the consumer waited raised `ValueError: generator already executing`, and the generation ran to its end (transport-5). Closing the client stopped nothing: the transport took the closed connection for a cut, and reconnected.

**Cause.** The response's body was the generator that performs the exchanges. A closed generator ends cleanly, and a running one cannot be closed. Only that generator checked for the marker, and only it could send the cancel request.

**Fix.** `client/streams.py` wraps the generator. Whenever the generator has no more events, for whatever reason, the wrapper calls `check_end()`, which raises unless the marker has arrived.
`close()` marks the call as closed. It closes the generator if that is suspended, and otherwise sends the cancel request itself. The reader then stops at its next event or heartbeat. The transport's own `close()` closes each open call, also one that has no output yet.

**Not kept.** By reasoning.

| Option | Why not |
| --- | --- |
| Close the open connection from the closing thread, as the tester suggested | The cancel request's new socket may get the same descriptor, while the reader is still inside OpenSSL with the old number. |
| `shutdown()` the socket to wake the reader | It needs the library's network stream, would end other streams under HTTP/2, and races with the connection's return to the pool. |
| Only set the flag | A reader that waits for a frozen router would send the cancel request up to 14 s later. |

The JavaScript wrapper has neither fault: an abort rejects the pending read, and sends the cancel request from its own listener. The proxy closes a stream only from the task that reads it.

**Cost.** One lock per chunk in the synchronous transport, and an entry in a weak set per call. Not measured.

**Tests.** `tests/client/test_close.py`; all 18 cases fail on 0.4.0, two of them only because they use the new registry. The testers' two scripts and their controls pass on real processes.
