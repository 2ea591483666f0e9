# `recover-ledger` made the fleet grow to its maximum (prefills-2)

**Found.** An independent model tester found it, as a regression of [the fix of upgrades-2](upgrades-2-3-recovery-hides-demand.md). The fleet went from 2 to 12 replicas in 10 s.

**Cause.** The refusals counted as demand, but clients answer `request_id_expired` at once with a new ID, so each retry looked like a first attempt.

**Fix.** The controller leaves them out of the demand, and holds the earlier demand while they exceed 5% of a router's attempts.

**Test.** `test_new_ids_that_a_recovered_ledger_refuses_neither_raise_nor_lower_the_demand` in `tests/controller/test_demand.py`.

**Cost.** The fleet does not follow those clients' demand during the 60 s, and does not shrink while they keep sending IDs from before the recovery.
