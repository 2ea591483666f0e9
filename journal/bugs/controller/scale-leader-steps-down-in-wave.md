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

## It came back with real processes

`python -m benchmarks.scale.controller_load --replicas 2000 --shared-cpus`, on 14 shared cores at a load average of 55 to 105. With the fix above, the leader
stepped down in 5 of the 6 waves that had a settled fleet and no batched polls. It launched 877 to 1,390 machines for 792 notices, and on one occasion 561 were terminated again.
On reserved cores it had kept its term, with 1,040 launches.

**Cause.** A log of both counts showed the leader gaining 15 to 50 agents per second, and the standby 250. libuv accepts one connection per iteration of the
loop, and a leader's iterations are long in a wave. A test confirms 100 iterations for 100 queued dials. At that rate, the 256 dials in the accept queue outlast their timeout of 3 s.
So the leader really did reach fewer agents, for over 20 s. The needless launches ended with the fix, so it probably replaced successors that it had not heard.

**Fix.** A controller accepts further connections in each iteration. Two runs for each size, on the same busy cores:

| Further accepts per iteration | Leader changes | Launches | 90% relaunched, s |
| --- | --- | --- | --- |
| None (one run, beside the next row) | 1 | 1,083 | 5.0 |
| 16 | 0, 0 | 798, 801 | 8.6, 7.5 |
| **4** | 0, 0 | 812, 812 | 5.6, 4.1 |

The fake agents dial at the moment of their launch, so their handshakes compete with the remaining launches. Real machines boot later. The test is tests/runtime/test_acceptor.py.
