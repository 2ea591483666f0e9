# holds-2: a repeated `recover-store` stopped a store that served

**Found by.** An independent model tester. It was a regression of f496110.

**Symptom.** A store of five had been recovered on two members, and the other three returned with disks that could not join. A repeated command
stopped the two, then refused to select a source, and requests with IDs got 503.

**Cause.** The command compared the members without a leader with a majority of the configured members. A recovered store can have only two voters.

**Fix.** It counts the voters in the leader's own membership.

**Test.** `tests/store/test_member_recovery.py`, `test_repeated_recovery_leaves_a_serving_minority_running`.

**Cost.** None known.
