# capacity-5, -6, -9 to -14 and keys-5: the fleet's goals conflicted

Independent model testers found these in 0.4.0 on real processes, and keys-5 earlier. [One order of precedence](../../decisions/order-of-precedence.md) fixes them, and that file has the options and the cost.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| capacity-5 | A rollout hung with 2 static hosts beside a cloud. | The reserve needed both hosts, and a slot was freed only at `max_replicas`. | A full reservation frees a slot too. A draining host closes its reservation, so no refusal and backoff follow. A replacement without progress for 30 s has a warning. |
| capacity-6 | A rollback hung below a raised floor, as `healthy`. | The gate and the status counted the withdrawn replicas toward the floor, whose slots they held. | A canary's replica leaves unconditionally if the plan claims its slot. Withdrawn replicas are not ready. |
| capacity-9 | A reserved machine was retired and relaunched 9 times in 75 s. | The reservation took the slot that was freed for the reserve. | The floor launches first. |
| capacity-10 | `max_hourly_cost` caused 13 launches a minute. | The budget protected the spread over clouds only in spot pools. | It asks the requirements that launch. |
| capacity-11 | A lowered `max_replicas` had no effect. | No step retired for the cap. | One does, bound only by the floor. It takes what harms the fewest requirements, and loading replicas first. |
| capacity-12 | A canary blocked a cordon. | It waited for more replicas than the cap allowed it. | It waits only for those that could start. |
| capacity-13 | `max_hourly_cost` blocked a cordon. | The gate required a size that the budget could not buy. | It takes the plan's affordable size. |
| capacity-14 | A canary never started on static hosts. | Reservations were excluded. | It uses free ones, last, and gives them back. |
| keys-5 | A full fleet left a geography without replicas. | No slot was freed for it. | Slots are freed up to its share, and one stays free during its stockout. |

The same change fixes the lead in which the gate always rejected the one replica that a full fleet with mixed types proposed.

The first version let the plan claim one more slot whenever it had outdated replicas and no free slot. A cordon in a full fleet then evicted one replica of the canary after another.
Now it claims one only while no replacement is under way.

**Tests.** tests/controller/test_precedence.py has one test for each, and the property test.
