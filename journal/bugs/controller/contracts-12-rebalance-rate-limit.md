# contracts-12: successors after rebalance recommendations were rate-limited

An independent model tester found it on ce442ee. 8 recommendations started 4 successors in 70 s.

**Cause.** Each took a token of the limit on terminations. The surge limit of 25% would have applied next.

**Fix.** Both limits exempt them.

**Test.** `test_every_rebalance_recommendation_starts_a_successor_at_once` in tests/controller/test_floor_recovery.py.

**Cost.** A recommendation for the whole fleet doubles it for a load time, within `max_replicas`.
