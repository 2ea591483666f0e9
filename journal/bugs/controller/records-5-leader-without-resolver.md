# records-5: a leader that could open no connection kept leading

An independent model tester found it at e2c5e91, on real processes. The leader's host lost its resolver, its open connection to the store kept
the lease, and nothing was launched below the floor.

**Cause.** The leader stepped down only for a better peer, and it asked its peers over new connections.

**Fix.** Names keep their last addresses (records-1). For other faults, such as an egress rule: a leader that has reached at most half of its
markets or agents, and no peer, for 10 s leaves the election to the others for 3 s. It repeats that after 5 minutes, then at doubling intervals. A fixed interval was tried first, and restarted the
timeouts of silent machines without end.

**Test.** `test_leader_that_reaches_neither_markets_nor_peers_offers_its_lease` in tests/controller/test_leadership.py.

**Cost.** The last running controller is without a term for 3 s each time. A leader that reaches most markets and no peer stays.
