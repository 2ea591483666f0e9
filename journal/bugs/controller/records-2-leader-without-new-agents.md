# records-2: a leader that new agents could not reach never stepped down

An independent model tester found this regression at e2c5e91, on real processes. The leader's DNS name or certificate failed, and the fleet
decayed to no replica beside two healthy standbys.

**Cause.** Controllers compared their ready replicas. Since the fix of fleet-20, a replica is ready only once the leader has stored its address.
A difference of under 10% was ignored too.

**Fix.** They compare `reporting_agents`, a new status field that counts agents in any state. Any difference counts once it has lasted 10 s.
The standby's count must also have been higher at the previous check, so that machines that are starting cause no change of leader.

**Tests.** `test_leader_that_new_agents_cannot_reach_gives_way_to_a_standby` and the next test in tests/controller/test_leadership.py.

**Cost.** The leader reads its peers' status every 2 s while any machine's agent is silent or starting.
