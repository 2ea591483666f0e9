# HAProxy ended a healthy answer after 630 s

**Found.** An independent model tester found it. 19,500 tokens without streaming got an HTML 504.

**Cause.** `timeout server` assumed that `opaque_timeout_s` bounds an answer. It bounds only a stall.

**Fix.** The timeout is 6 hours, since routers end stalled answers themselves. HAProxy's 502 and 504 have JSON bodies.

**Test.** `test_haproxy_waits_for_four_attempts_at_the_longest_answer` in `tests/deploy/test_proxy_endings.py` compares the
settings, because the real case takes 11 minutes.

**Cost.** This timeout no longer ends the requests of a stopped router in useful time.
