# fleet-16: a leader cut off from one market did not step down

An independent model tester found it on ce442ee. The floor lacked its third region for 152 s, although that region sold and the
standby reached it.

**Cause.** The leader compared itself with peers only at half of its connectivity or less.

**Fix.** It compares whenever it lacks a market, an agent or a router, and steps down once one standby has reached strictly more
for 10 s. Controllers that lack different things do not alternate.

**Test.** `test_leader_gives_way_to_a_standby_that_reaches_one_more_market_or_router` in tests/controller/test_leadership.py.

**Cost.** One status request per peer every 2 s while anything is unreachable.
