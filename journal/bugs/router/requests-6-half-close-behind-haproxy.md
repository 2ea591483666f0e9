# Behind HAProxy, a half-closed client gets 400

**Found.** An independent model tester found it, as a regression of [the fix of
clients-5](clients-5-disconnect-behind-haproxy.md). It remains open for HAProxy. Behind nginx's TCP proxy, the client gets its answer.

**Cause.** `option abortonclose` aborts at the client's FIN. HAProxy does not probe to tell a half-close from a disconnect.

**Fix.** None. Without the option, every SDK timeout uses up an ID, which is worse than an explicit error for half-closing
clients. In an experiment with HAProxy 2.6, the option reset the router's connection at the FIN, and without it the FIN was not forwarded.
The router could then find a disconnect only by sending every waiting client `100 Continue`, on which Node's `fetch` fails.

**Test.** `test_half_closed_client_gets_its_answer` in `tests/deploy/test_proxy_endings.py` is an expected failure for HAProxy.
