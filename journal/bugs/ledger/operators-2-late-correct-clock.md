# operators-2: a correct clock that appeared after a recovery did not raise the watermark

**Found by.** An independent model tester.

**Symptom.** The ledger started 12 s before the routers, on a host 5 minutes behind. 10 of 10 lost UUIDv7 IDs completed again.

**Cause.** The first append after a recovery fixed the watermark from the clocks of that moment. Waiting 10 s for the workers
only moved that moment.

**Fix.** While the recovery's batch is retained, each verdict also dates the recovery as the latest clock less the time that has
passed since, by log time or the server's monotonic clock. Both are lower bounds, so the date is never too early. While the
clocks disagree, the batch is retained that much longer.

**Rejected.** Storing the raised watermark: a clock that jumps ahead for a moment would refuse IDs for hours. Counting the 10 s
from the first link: a router can always be later.

**Tests.** In `tests/ledger/test_watermark.py`, `test_correct_router_that_links_after_a_recovery_protects_lost_ids_for_good` and
`test_clock_that_is_corrected_after_a_recovery_protects_lost_ids`.

**Costs.** They apply only until a recovery's batch is trimmed. A clock that is up to 15 minutes ahead makes current UUIDv7 IDs get
504 until that long after the recovery, and delays trimming as much. Time without a running ledger looks like a corrected clock, so it moves
the date forward: unused UUIDv7 IDs from before that date get 400.

**A regression (checkpoints-3)**, found by another independent model tester. At first the server's clock, or half of the routers',
counted without a limit. One of two routers that restarted 2 hours ahead then refused every UUIDv7, and prevented the trim that
would have ended this. Those are the same readings as a slow host beside one correct router, so no rule on clocks serves both.
The control store's record already protects the slow host, unless it is lost too. So a clock now counts only up to 15 minutes
beyond the server's and both medians. (With only the high median, one of two hosts still had two votes: witnesses-2.) The test is
`test_one_clock_that_is_hours_ahead_after_a_recovery_refuses_no_current_id`. The late router's test is expected to fail for a host that
stays 3 hours behind.
