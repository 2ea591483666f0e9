# contracts-9: one denied subnet slowed the zone that sold

An independent model tester found it on ce442ee. 24 replicas took 114 s and 32 machines, against 14 s and 24 with a stockout.

**Cause.** A denial put every zone into the backoff, and it always arrived before the other zone's success.

**Fix.** A failure extends only to zones without evidence of their own: no pending launch, and no success since the failure began.

**Test.** `test_denied_zone_does_not_slow_the_zone_that_sells` in tests/controller/test_launch_failures.py.

**Cost.** An exhausted quota can cost one more round of calls per zone.
