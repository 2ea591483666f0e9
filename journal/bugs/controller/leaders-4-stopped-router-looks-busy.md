# leaders-4: a stopped router is reported as serving clients

An independent model tester found this regression at 33b18cd, on real processes. Under light traffic, retirements were
blocked for 84 and 27 of 180 s.

## Cause

Replicas' and routers' counts of open requests are sampled at different times. The margin of 5% was far below the noise of a
small count.

## Fix

The margin also has three standard deviations of that noise.

## The first seconds

The margin assumes a full window, so the script still had a false warning in 1 of 180 s, at its fifth sample. A margin that fits the
number of samples was tried. It let a rollout drain replicas in the first seconds of a busy router's silence, and failed
`test_rollout_waits_for_a_silent_router_only_while_it_has_clients`. A short needless wait is the safer error.

So the two uses are now separate. Retirements wait from the first sample, and status makes its statement only after a full window of 30.

## Test

`test_sampling_noise_of_light_traffic_is_not_taken_for_a_silent_routers_clients` in tests/controller/test_silent_routers.py, and
`test_one_sample_of_unreported_requests_is_no_warning` in tests/controller/test_retirements.py.

## Cost

Beside 2 reported streams, a silent router with about one stream is not noticed. The warning comes 30 s after the silence.

On real processes, with one of two routers stopped beside 2 streams, 33b18cd had the false warning in 9 of 180 s, and the fix in none.
