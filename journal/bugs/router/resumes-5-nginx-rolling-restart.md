# Behind nginx, a rolling restart of two routers dropped connections

**Found.** An independent model tester found it with the guide's configuration: 73 of 284 requests were dropped within 5 s.

**Cause.** nginx avoids a server for 10 s after a failed connection. The second router stopped while the first was still avoided.

**Fix.** The guide lists each router again as a backup that is never avoided.

**Test.** `test_nginx_uses_a_restarted_router_when_the_other_stops` in `tests/deploy/test_proxy_endings.py`.

**Cost.** None.

**Not kept.** By reasoning: a shorter `fail_timeout` only narrows the interval, and with `max_fails=0` alone, a vanished router would delay
new connections by a second for as long as it is listed.
