# browsers-4, browsers-7, carried-27: a transport gave up, or gave the wrong reason

**Found by** independent model testers.

| ID | How it showed | Fix |
| --- | --- | --- |
| browsers-4, and the transports' part of geo-6 | With a clock 2 minutes fast, every call got a final 400 `request_id_expired` for an ID that the transport had added itself. So did an answer whose ID expired before its commit. | The transport replaces its own ID once with a UUIDv4. The router ends such an exchange as it does for a 409, so that the next one gets the status. |
| browsers-7 | Two dead routers and one 503 ended the call, although a fourth router was healthy. | Only routers that have replied count toward the limit of three. |
| carried-27 | While a duplicate held the caller's ID and one router was down, the call raised that router's connection error. | A call without a cursor that ends with a connection error returns the last 409 that it waited out. |
| A lead | After a 503, the transport's own ID could meet its earlier claim, and that 409 was final. | Nobody else has that ID, so any 409 replaces it. |
| A lead | `anyio.EndOfStream` escaped from an old `httpx` during a TLS handshake, and ended the call. | It and `ssl.SSLError` count as cuts. |

A UUIDv4 is protected for `retention_s` and not forever. That is enough, because the transport alone knows the ID, and never sends it again after its call.

**Not kept.** Correcting the clock from the `Date` header: it would not help during the 60 s after a recovery, in which the ledger refuses every current UUIDv7.

**Cost.** With a wrong clock, each call takes one more round trip.

**Tests.** `tests/client/test_client_conditions.py`, in Python and Node, and the last two tests of `tests/client/test_response.py`. They fail on 0.4.0. The scripts of browsers-4 and browsers-7, and their controls, pass on real processes.
