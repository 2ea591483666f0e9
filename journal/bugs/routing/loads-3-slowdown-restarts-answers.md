# A short slowdown restarted nearly finished answers (loads-3)

**Found.** An independent model tester slowed a replica for 2 s. Answers of 20 s whose output is withheld, such as structured output, then took 37 s.

**Cause.** A stream left a slow replica once the delay had reached the time of a new prefill. The output that a move discards was not counted.

**Fix.** The time for which the stream had no output before the slowdown adds to the cost of a move. Those answers now take 21.3 s.

A silence of 0.85 s restarted whole replies too, since they have no first token and so seemed to lose nothing. Only streaming requests now move that early.

The first version also counted what was withheld during the slowdown. Another model tester found that such answers then never left a replica at half speed, and took 78 s instead of 44 (prefills-1).

**Test.** `tests/router/test_slow_replica.py`.

**Cost.** Such an answer leaves a replica that stays slow later. The silence is sampled every 1.5 s, so up to 3 s of work can still be discarded.
A non-streaming request in its prefill leaves a stalled replica about 0.5 s later.
