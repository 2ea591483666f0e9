# fleet-13: the churn backoff closed the only zone that sold

An independent model tester found it on ce442ee. No replica was ready after 174 s, with 200 spot machines for sale.

**Cause.** A zone that was emptied three times was closed for every purpose.

**Fix.** Such a zone is used for the floor when no other pool accepts the launch.

**Test.** `test_zone_that_keeps_reclaiming_is_used_when_no_other_sells` in tests/controller/test_floor_recovery.py.

**Cost.** Those machines may be reclaimed before they serve.
