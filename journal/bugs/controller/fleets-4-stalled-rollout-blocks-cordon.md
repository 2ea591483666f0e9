# fleets-4: a sold-out cloud's replicas blocked a rollout and a cordon elsewhere

An independent model tester found this regression at bf54ba4, on real processes. Nothing was replaced for 180 s, although the other cloud sold.

**Cause.** A quarter of the fleet is replaced at a time, in a fixed order. Replicas whose successors the reserve needed in a sold-out cloud kept their turn.

**Fix.** Replicas of a region that sells nothing go later, and those of such a cloud last.

**Failed attempt.** Counting boot failures as not selling changed the order with each failure, and launched more machines of a bad revision.

**Test.** `test_replicas_of_a_sold_out_cloud_block_no_rollout_or_cordon_in_another` in tests/controller/test_floor_recovery.py.

**Cost.** The rollout still ends only once that cloud sells.
