# contracts-8: long prompts on most replicas cause refusals beside the idle rest

An independent model tester found it at ce442ee, on real processes. While 6 of 8 replicas each prefilled one long prompt, 20
of 20 short requests got `over_fair_share`.

## Cause

Prefill pressure is the lower quartile of the waits, so it was 1, and the sole tenant was above its share.

## Fix

A client above its share of prefill still gets any replica whose queue is idle, through the fallback of
[contracts-4](contracts-4-idle-replicas-under-notice.md). The quartile stays: the minimum would rise only when no queue
takes anyone's request.

## Test

`test_long_prompts_on_most_replicas_leave_the_idle_ones_usable` in tests/router/test_spare_capacity.py. All 8 variants fail
without the fix.

## Cost

No idle replica is kept for light clients. A key that floods the fleet with prompts of several seconds each can occupy every
queue, and others then get `over_capacity`. Before, a quarter of the replicas stayed idle.
