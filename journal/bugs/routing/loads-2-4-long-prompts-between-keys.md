# A prefill shortage is shared badly between long and short prompts (loads-2 and loads-4, open)

**Found.** An independent model tester found both.

| ID | Heavy key | Light key | Its refused attempts |
| --- | --- | --- | --- |
| loads-2 | 150% of the prefill, in prompts of 0.2 s | 10%, in prompts of 0.6 s | 82 to 92% |
| loads-4 | Prompts of 4 s on every replica | Under 1%, in short prompts | 37% |

**Cause.** A light client's refusals reserve streams, but no prefill. Shedding holds the queues where only short prompts fit, and a client above its share still gets every idle queue.

**Fix.** None was attempted. The rule of [loads-1](loads-1-long-flex-prompts.md) would refuse standard prompts beside idle replicas whenever two keys are active.
A reservation after a light client's refusal would have to reach the heavy client's workers, which needs a new report from agents.

**Test.** `tests/router/test_long_prompts.py` has an expected failure for each, beside a passing control.

**Later.** loads-2 is fixed for fleets without far workers since [admission by deadline](../../decisions/deadline-admission.md#the-known-issues).

## Later

Queue limits by priority fixed loads-2, and a replica in eight that takes no blocking prompt fixed loads-4 ([the decision](../../decisions/priority-limits.md)).
