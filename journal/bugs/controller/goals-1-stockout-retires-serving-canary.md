# goals-1: in a stockout, the controller retired the only replicas that served

An independent model tester found this regression of [the fix of capacity-6](capacity-5-to-14-conflicting-goals.md), on real processes (2 of 2 runs). It never reached a release.
The stable replicas were reclaimed while nothing was on sale, so a canary of 2 answered everything. The target rose to `max_replicas`, both were retired beside 4 free slots, and every request got 503.

**Cause.** The canary gave way to the plan's target, which is no evidence that a slot is lacking, and such a retirement passed the gate unconditionally.
The property test missed it, because it checks the floor only on stable replicas.

**Fix.** The canary gives way at `max_replicas` only while every slot has a machine. Below the floor, its replicas go one at a time, and none while a slot is starting or closing.

**Cost.** A floor that needs several of a canary's slots gets one per load time. A target that the markets cannot supply still keeps a canary from starting, with a warning, as in 0.4.0.

**Test.** `test_canary_keeps_serving_while_the_stable_revision_is_lost_in_a_stockout` in tests/controller/test_precedence.py.
