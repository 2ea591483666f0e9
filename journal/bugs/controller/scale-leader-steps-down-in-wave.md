# A healthy leader stepped down in a wave

A model's prototype ran two real controllers against fake agents, on 03726a1. In 3 of 8 waves at 2,000 and 5,000 replicas, the leader
stepped down because its standby "reaches more agents". That stops the launches for an election, when they matter most.

**Cause.** The leader compared the counts of all reporting agents. In a wave it is busier than a standby, so it probably finishes the new
agents' handshakes later. While successors keep starting, the standby stays ahead for the five checks that the comparison requires. The delay
was not measured in those runs. In virtual time, 24 notices over 24 s with a handshake delay of 4 s or 9 s each caused a second term.

**Fix.** "More agents" now compares `established_agents`: those whose own uptime is at least 10 s. Both controllers apply the same age to the
same agents. With either delay there is one term. The runs with real processes were not repeated.

**Rejected, without a measurement.** More checks would only move the limit to a longer wave. Comparing the standby's established agents with
all of the leader's would let young agents hide a real deficit. Ready replicas are no measure, because the leader must hear an agent first.

**Cost.** A leader that new agents really cannot reach steps down 10 s later, which is still before they terminate unconfirmed at 45 s.
`test_leader_that_new_agents_cannot_reach_gives_way_to_a_standby` passes with its 30 s unchanged. A standby of 0.3.0 reports no such count, so
during an upgrade the leader yields to it only for markets, routers, or half of the agents.

**Test.** tests/controller/leader/test_leadership_in_waves.py.
