# hosts-7: a service that was upgraded without replicas could not start its revision

An independent model tester found this in 0.4.0, on real processes. After `teardown` on 0.3.0, an upgrade and `resume`, every launch had a slot credential that the old image does not know.

**Cause.** Which revisions predate credentials was inferred from open records and recent agents, and not stored.

**Fix.** The leader's summary keeps those revisions. A summary that 0.3.0 wrote, which lacks `scheduled_replicas`, adds the current one.

**Cost.** Such a revision's name never gets credentials, even with a new image. The status says so, and asks for a new revision.

**Test.** `test_earlier_image_starts_again_after_a_teardown` in tests/controller/state/test_slot_credentials.py.
