# A late move off a slow replica can cost more than staying (prefills-7, partly fixed)

**Found.** An independent model tester found it, as a regression of the fixes of [loads-3](loads-3-slowdown-restarts-answers.md) and [prefills-1](prefills-1-lasting-slowdown.md).
At 60% speed, withheld answers of 30 s took 48 to 54 s, against 38.5 s before those fixes and 46 s by staying. At 70% speed they took 40 s, against 42 to 47 s before.

**Cause.** The move waits until the delay equals the output from before the slowdown, and then also discards what was generated meanwhile. A router does not know the answer's length.

**Fix.** The token limit bounds what is left. An answer now stays if even that much would lose less time on the slow replica than the move discards. The earlier fixes were kept, since without them a slowdown of 2 s almost doubles an answer's time.

**What remains.** With a limit far above the answer's length, the move can still cost more than it saves. No rule for when to move can avoid that: the answer may end just after any move, and never moving
loses without bound on a long answer. Running both copies until one ends would avoid it, but a stream has one replica at a time, and it would double the load where replicas are slow. It was not built.

**Cost.** None measured. The rule only omits moves that cannot gain at the current speed.

**Test.** `test_move_of_a_whole_reply_discards_no_more_time_than_staying_would_cost` in `tests/router/dispatch/test_slow_replica.py`. Its case with a limit of 32,768 is expected to fail.
