# A receipt could be refused because of its own answer's claim

**Found.** An independent model tester noted it while reading the code. A test then reproduced it.

**Cause.** A commit waits while its connection is behind, and afterwards claimed the ID if it had no claim. A receipt never has one.
The exchange that issued the receipt keeps its claim for 2 s, so the new claim got `IN_PROGRESS`, and the answer ended with `request_in_progress`.

**Fix.** The commit claims again only if it gave up a claim for that wait.

**Test.** `test_receipt_on_a_connection_that_is_behind_does_not_meet_its_own_claim` in `tests/router/dispatch/test_reconnect_limits.py`.
