# Unreachable replicas that hold a cloud's quota block their successors (fleet-lead-unreachable-quota)

**Found by.** An independent model tester, as a lead. It was reproduced in virtual time only.

**Symptom.** A first revision blocked the routers, and its 4 machines were all that the only cloud sold. A rollout of a working revision had replaced none after 1,500 s.
Beside a working revision, one such machine kept the fleet a replica below its floor for about 300 s.

**Cause.** An unreachable replica gives way early only if its successor needs a slot of `max_replicas`. A cloud's refusal does not count as that.

**Not attempted.** The routers may be the ones at fault, and a refusal does not show that a termination frees what the successor needs: other services may share
the quota. A wrong guess loses a working machine that cannot be bought again. Raise the quota, or terminate the replicas in the cloud.

**Test.** `test_rollout_replaces_unreachable_replicas_that_hold_the_whole_quota` in `tests/controller/test_unreachable_zones.py` is expected to fail.

**Fixed later** by [the health model](../../decisions/health-model.md), and that test passes. A wrong guess costs one removal, or one minute's budget, because the next waits until a successor has started.
