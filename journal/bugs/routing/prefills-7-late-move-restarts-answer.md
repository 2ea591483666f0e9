# A late move off a slow replica can cost more than staying (prefills-7, open)

**Found.** An independent model tester found it, as a regression of the fixes of [loads-3](loads-3-slowdown-restarts-answers.md) and [prefills-1](prefills-1-lasting-slowdown.md).
At 60% speed, withheld answers of 30 s took 48 to 54 s, against 38.5 s before those fixes and 46 s by staying. At 70% speed they took 40 s, against 42 to 47 s before.

**Cause.** The move waits until the delay equals the output from before the slowdown, and then also discards what was generated meanwhile. A router does not know the answer's length.

**Fix.** None was attempted. The earlier fixes were kept, since without them a slowdown of 2 s almost doubles an answer's time.

**Test.** `test_move_of_a_whole_reply_discards_no_more_time_than_staying_would_cost` in `tests/router/test_slow_replica.py` is expected to fail.
