# geo-7: a router whose clock was two hours slow lost all its answers when it failed

**Found.** An independent model tester killed such a router. All 12 answers got `410 invalid_cursor`, 3 s after their cursors were issued.

**Cause.** A cursor or a receipt expired after an hour, by the difference between two routers' clocks.

**Fix.** Neither expires. The lifetime protected nothing that is not bounded otherwise:

- The replica's own retention bounds an attach.
- A continuation from a cursor over 60 s old is [admitted like a new request](cursor-replay.md), with the key's limits.
- The ledger judges a receipt's ID, by its own retention.
- All of them need a valid API key.

**Rejected.** Exempting only the attach. Behind a load balancer, the slow router's receipts would still be refused by the others, without any further fault. A longer lifetime only moves the threshold.

**Cost.** A client can present its receipt again at any later time, and each time writes a usage record with the same `id`. With skewed clocks, continuations still pass admission. The status does not warn of them.

**Test.** `test_answer_survives_a_router_whose_clock_is_wrong` in `tests/router/dispatch/test_reconnect_limits.py`. It replaces the two assertions that an hour-old cursor and receipt get 410. The tester's script passes.
