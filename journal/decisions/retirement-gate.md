# One gate for every retirement

Model testers found many ways in which the controller drained a healthy fleet. In most, missing information counted as capacity: a silent
replica, an engine that had been ready for a second, a replica that no router knew, or a forecast that had been lost.

A policy needs the optimistic count, or a 3 s silence would buy machines. So the counts are separate. Launches use the policy's, and
`controller/retirements.py` checks each retirement against verified replicas alone. Showing unverified replicas to the policy as loading was
rejected without a trial, because `spothedge` buys on-demand for every spot replica that is not ready.

The first version required 10 s of work from every successor. At a load time of 5 s that would more than double each step of a rollout. Now the
first replica of a revision takes 10 s, and later ones a quarter of the load time if that is shorter.

tests/controller/test_busy_fleet.py runs seeded faults and commands at six times the floor. 9 of its 12 seeds fail without the gate and the
fixes that came with it. With the gate's first version, 9 of 60 seeds failed, all under `even-spread`, whose own plan went below the demand or
never ended a cordon. The gate now enforces the demand whatever the policy accepts, and 200 seeds passed.

That rule blocked rollouts when both the demand and the floor's reserve filled `max_replicas`. A wider variant of test_recovery.py showed it, with
crash loops, dead agents, store losses and tight caps. A replacement may now free one slot, and all 160 seeds of that variant recover. Some
need an hour, because a whole region is silent.

## Cost

`spotmesh simulate` with the default policy, one run each. The simulator runs the policy but not the gate, so these figures omit the gate's
delay of up to 10 s per retirement.

| Scenario | Relative cost at ce442ee | At a3ca0d8 | Unserved per million at ce442ee | At a3ca0d8 |
| --- | --- | --- | --- | --- |
| ample | 0.4185 | 0.4184 | 64.1 | 65.0 |
| tight | 0.4116 | 0.4117 | 90.4 | 91.7 |

No run missed the floor.

With the later fixes for unreachable zones, flapping regions and rollouts at `max_replicas`, all four figures are unchanged.
