# offers-2: a leader with half of the markets lost the lease to a controller with none

An independent model tester found this regression of fleets-5's fix, on real processes. Nothing was launched below the floor.

**Cause.** The last controller to offer the lease had the shortest delay, whatever it reached.

**Fix.** After an offer, a controller that reaches no market waits 4 s longer, so one that can buy goes first.

**Test.** `test_leader_with_half_of_the_markets_regains_the_lease_from_one_with_none` in tests/controller/test_leadership.py.

**Cost.** While no controller reaches a market, an offer leaves the service without a leader for 7 s instead of 3 s.
