# requests-5: an idle fleet refuses a small burst at a far router

An independent model tester found this regression at d295cdb, on real processes. Beside 10 idle workers, 44 of 72 requests in
bursts of 12 were refused on 160 idle streams.

## Cause

The fix of contracts-6 capped each grant so that all grants fit between a replica's target and its hard bound. That left 1
stream instead of 3.

## Fix

The cap is removed. It protected against late refusals in a flood through near and far workers at once, and the test of that
case passes without it.

## Test

`test_far_burst_is_served_beside_many_idle_workers` in tests/router/test_spare_capacity.py. It fails with the cap.

## Cost

See [contracts-6](contracts-6-idle-workers-hold-credit.md).
