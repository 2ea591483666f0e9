# One order of precedence for the policy, the gate and the canary

## Problem

An independent model tester found nine ways in which 0.4.0 bought machines without end, or left a command hanging behind `healthy`
([the bugs](../bugs/controller/capacity-5-to-14-conflicting-goals.md)). Each feature launched and retired by its own rules, and the retirement gate
derived its own idea of the needed size from the configuration.

## Decision

[`precedence.py`](../../src/spotmesh/policy/precedence.py) has the order. Four mechanisms carry it out:

- **Launches take slots in that order.** Reservations used to be filled before the floor.
- **A step does not retire what the next pass would launch again.** The budget, the exchange for larger machines and residency ask the same
  requirements that launch.
- **Each retirement names its `Guarantee`**, which replaces two flags. The gate checks that guarantee on the verified replicas, and takes the affordable size
  from the plan. It still enforces the floor by itself.
- **The canary gets what the plan does not claim.** The policy does not see a canary's machines in a reservation. Its launch there is withheld, and evicts the canary.

## Options

These were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| One solver that computes the target fleet from all goals | It replaces placement rules that were tuned on weeks of traces, for conflicts that arise only at limits. |
| A gate that only compares the verified replicas with the policy's own remainder | It would have passed capacity-4, where the policy itself was wrong. Only retirements that free a slot get that weaker check. |
| Hiding the canary from `launch_limit` too | Every probe and every move would evict a canary's replica. |
| Bounding reservations by `get_max_cloud_size` | Unnecessary once the floor launches first. |

## The property test

tests/support/control_plane/operations.py generates a service (static hosts, reservations, machine types, four policies, a cap, a budget, residency) and up to four
commands or stockouts. It runs the real controller in simulated time, at about 8 runs a second on 3 cores. The fleet must settle, no retirement may break the
floor, none may cause refusals away from a limit, and each command must finish, or be impossible and have a warning.

0.4.0 failed 17 of the first 120 seeds, which CI runs. Restarts of the controller were added later, so the seeds below are from earlier forms of the generator.

What it found after the first fix:

| Seed | Symptom | Fix |
| --- | --- | --- |
| 510 | A slot that was freed for a geography went back to the floor's spread over clouds, for ever. | The step keeps what the floor would launch again. |
| 597, 740 | A slot that was freed for a larger machine went to a small one for a requirement, for ever. | The same, for all requirements. |
| 175, 203, 586 | A cordon waits because the remaining static hosts cannot serve the demand. | None. That is right, and the status says so. |
| 49, 339 | `even-spread` with small types near the cap stays below its target, because no pool makes up for another. A replacement can then wait, with a warning. | None. That is this baseline's definition, so the test exempts it. |

Of seeds 120 to 1,299 in its final form, three fail, each with a warning in the status. In 190 and 1,253, a target that the fleet cannot reach leaves a canary no room.
In 1,225, the replicas of a cordon that cannot finish fill a rollout's quarter, so one old replica elsewhere stays.

One attempt failed. Letting the budget retire without the spread over clouds, while that does not bind launches, stopped at 4 + 4 + 0 machines where 2 + 2 + 2 meet a floor of 4.
An existing test caught it.

## Cost

- A geography that sells nothing keeps one slot of a full fleet empty, because only a launch call shows that it sells again.
- A rollout on a full reservation lacks the reserve for a load time per host.

The offline results are the same in every printed digit before and after, as cost / unserved per million. Weeks are seed 0 of `purchasing.py`. Storms are 32 seeds of `storms.py` on `global-storm.yaml`.

| World | Default | With a reservation of 80 |
| --- | --- | --- |
| ample | 0.4184 / 73 | 0.3924 / 63 |
| tight | 0.4118 / 94 | 0.3833 / 127 |
| pools | 0.2671 / 30 | 0.4084 / 29 |
| storms: cascade, independent, cloud, long | 0.3729 / 3,906; 0.3686 / 1,096; 0.3662 / 2,371; 0.3724 / 6,020 | |
