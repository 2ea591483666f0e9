# leaders-5: the only region is closed because it accepts calls slowly

An independent model tester found this regression at 33b18cd, on real processes. Below the floor, launches paused for 22 s in
a region that accepted one every 2 s.

## Cause

The fix of fleet-7 counted 45 s in the launch queue as a refusal, even with nowhere else to go.

## Fix

A long queue counts only while another usable region has an offering that has not refused its last launch.

## Test

`test_only_region_is_used_at_the_rate_that_it_accepts` in tests/controller/test_launch_failures.py.

## Cost

None.
