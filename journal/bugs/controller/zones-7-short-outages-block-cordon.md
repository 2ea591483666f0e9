# zones-7: two short outages delayed a cordon or a rollout for 300 s

An independent model tester found this regression in the fix of records-6, on real processes.

**Cause.** The policy does not see a replica that flaps, so it never asked to retire it. The same held for a zone (zones-3).

**Fix.** If it is cordoned or outdated, it is offered to the retirement gate, which waits for verified successors.

**Test.** `test_two_short_outages_delay_no_rollout_or_cordon` in tests/controller/test_unreachable_zones.py.

**Cost.** None.
