# known-28: fair sharing fails on small fleets

It came from the project's own journal and documents. Beside a heavy key with a new `user` per request, a key that needed 4
of 24 streams was often refused.

## Cause

- A worker reserved streams only after it had refused a light client itself, which few workers do often enough.
- The reservation was updated once per tick, in which a flood crosses it.
- The heavy key's probability of admission never reached 0.

## Fix

Any refusal on a full fleet starts the reservation while clients compete, and it follows each admission. [requests-4](bug-requests-4-reserve-idles-small-fleet.md) corrected its size, and has later figures. See [history-2](bug-history-2-fair-share-across-routers.md) for the rest.

## Attempts

A reserve of `1 + 2 * sqrt(1 + light streams)`, updated per tick, refused 61% of the light tenants in
tests/router/test_small_fleet_fairness.py. In simulated time, over 6 seeds:

| Workers | Light key refused: ce442ee | After | Streams in use: ce442ee | After |
| --- | --- | --- | --- | --- |
| 1 | 12 to 24% | 5 to 9% | 21.8 | 20.7 |
| 4 | 46 to 55% | 6 to 11% | 25.0 | 21.8 |

Refusals cannot reach 0 without cutting admitted answers: a burst of the light key can exceed any reserve that leaves most of
24 streams in use.

## Test

`test_light_key_of_a_small_fleet_is_served_from_the_start` in tests/router/test_fair_share.py. Both variants fail without the
fix.

## Cost

The streams in the table.
