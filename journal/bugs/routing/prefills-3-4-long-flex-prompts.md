# Long flex prompts: follow-up turns (prefills-3, open) and large idle fleets (prefills-4, partly fixed)

**Found.** An independent model tester found both while trying to break [the fix of loads-1](loads-1-long-flex-prompts.md). Both predate it.

**prefills-3.** Flex conversations that open with a short turn and then add 80,000 tokens close every replica, and 16 to 23% of standard requests got 429.
A turn goes to its conversation's replica, and a router does not know how much of it is cached. No fix was attempted: applying the limit of loads-1 there would
also confine the long conversations that are fully cached.

**prefills-4.** Without conversation keys, an idle fleet of over eight replicas refused every flex prompt of 30,000 tokens. Flex requests needed credit there, which never covers such a prompt.
A long one may now use a sampled replica without credit, as in a small fleet. The cost is that such a fleet has the open part of loads-1 too.
Prompts between a worker's credit and the limit of loads-1 are still refused: with four workers, those of 5,000 and 8,000 tokens.

**Test.** `tests/router/test_long_prompts.py` has `test_idle_fleet_takes_a_long_flex_prompt`, and an expected failure for each ID.

**Later.** prefills-4 is fixed since [admission by deadline](../../decisions/deadline-admission.md#the-known-issues).
