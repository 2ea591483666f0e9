# fleet-9: one closed link ended a drain

Two independent model testers found it on ce442ee (also operations-4). After a TCP reset between agents and the leader, 4 of 4
answers ended with `replica_failed`.

**Cause.** A link that the peer closed was taken for the end of the agent's process.

**Fix.** A drain ends on a report without streams, a market's listing, or a timeout. For a silent agent that is
`silent_replica_timeout_s`, or an hour while its region is silent, its machine is listed and routers have streams.

**Test.** `test_drain_outlasts_a_closed_link` in tests/controller/test_retirements.py.

**Cost.** A machine whose agent dies during a drain, and that keeps running, is paid for until that timeout.
