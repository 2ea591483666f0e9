# transport-8, transport-10: a transport asked a router that could not serve it

**Found by** an independent model tester.

**How it showed.** After a broken connection to a healthy router, the reconnect waited 5.7 s for a router that was known to be frozen, and the answer was lost (transport-8).
`count_tokens` failed with 421, a connection error or a timeout, while `messages.create` succeeded at the second router (transport-10).

**Cause.** A call ranked routers by its own attempts first, so a cut counted for more than another call's timeout. The connect timeout also grew with the body.
Requests that cannot resume had a second, simpler loop in each of the three transports, which ignored statuses and recorded no failure.

**Fix.** The router pool remembers whose last exchange timed out. A router that was only cut gets a second exchange before such a router gets its first. The connect timeout no longer depends on the body.
The three simpler loops are deleted: with several routers, every request uses `ResumableCall`, only without the resume header and the ID. With one router such a request is passed on as it is.

**Not kept.** Preferring the source to any router that failed recently, as the tester suggested. By reasoning: every cut counts as a failure, so after two cuts the transport would keep returning to a router that had ended the exchange on purpose. A router that refuses connections costs no time to ask.

**A failed first version (cuts-4).** It gave such requests the head timeout of an answer, 1.75 s, which assumes heartbeats. An independent model tester showed that a count of 4 s was then sent three times, took 9.4 s, and marked healthy routers as failed.
They now have the router's own 10 s more. If the caller's read timeout ends first, the router is still recorded as failed, so that the SDK's retry goes elsewhere.

**Cost.** The first count that meets a frozen router waits 11.75 s.

**Tests.** `test_reconnect_returns_to_its_router_before_it_asks_one_that_has_timed_out` and `tests/client/test_plain_requests.py`, which also runs in Node. Both fail on 0.4.0. The testers' scripts and their controls pass on real processes.
