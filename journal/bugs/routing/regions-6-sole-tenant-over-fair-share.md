# A shortage with one tenant was reported as `over_fair_share`

**Found.** In an independent model tester's large failures, with one key and one tenant, over 99% of the refusals had that code.

**Cause.** Shedding begins before the last stream is taken, and a sole tenant is always the heaviest.

**Fix.** Shedding reports `over_capacity` unless the tenant has a competitor. The same requests are refused.

**Test.** `test_sole_tenant_is_told_of_the_shortage_and_not_of_its_share`.
