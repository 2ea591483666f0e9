# known-48: three relaxed bounds in the capacity tests (partly open)

**Found by.** The project's own history.

**Fix.** Recovery from a stall within 1 s, and the agent's bound of 5,000 tokens/s, hold again. The test of an overdue prompt has its 100 tokens again.

**Open.** Without batching, an overloaded worker's gaps reach 73 ms, where the old bound was 67. The rated load alone has gaps of 70 ms, and is never refused.
A test that compared the two replaced the old one, but an independent model reviewer found it weaker. Both are now in tests/router/test_capacity.py, and the
old one is expected to fail. The reviewer also noted two changes of behaviour: 55ed6f6 cut the stall that must change nothing from 1 s to 0.2 s, and 6eebaf6
reversed the expectation for a long tick.
