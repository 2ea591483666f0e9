# Withheld answers never left a replica at half speed (prefills-1)

**Found.** An independent model tester found it, as a regression of [the fix of loads-3](loads-3-slowdown-restarts-answers.md). Answers of 40 s took 78 s.

**Cause.** The cost of a move grew as fast as the delay that it was compared with.

**Fix.** Only output from before the slowdown counts.

**Test.** The case with a speed of 0.6 in `tests/router/test_slow_replica.py`.

**Cost.** A move also discards what the slow replica has generated meanwhile.
