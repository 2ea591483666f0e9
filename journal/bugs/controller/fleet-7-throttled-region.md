# fleet-7: a throttling region kept the fleet below its floor

An independent model tester found it on ce442ee. One region throttled every launch. After 241 s, 5 of 8 replicas were ready, and
`launching` records filled `max_replicas`.

**Cause.** A throttled call was repeated without a limit, and never counted as a refusal.

**Fix.** After 20 s without an accepted call, or once a launch has waited 45 s, throttling is a refusal of the whole region: its
queued slots close, it enters the backoff, and status names it.

**Test.** The first three tests of tests/controller/test_launch_failures.py.

**Cost.** A region whose rate limit needs over 45 s for its share of a launch burst gives the rest to other regions, or waits 20
s.
