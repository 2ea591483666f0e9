# known-28: fair sharing fails on small fleets

It came from the project's own journal and documents. Beside a heavy key with a new `user` per request, a key that needed 4
of 24 streams was often refused.

## Cause

- A worker reserved streams only after it had refused a light client itself, which few workers do often enough.
- The reservation was updated once per tick, in which a flood crosses it.
- The heavy key's probability of admission never reached 0.

## Fix

Any refusal on a full fleet starts the reservation while clients compete, and it follows each admission. [requests-4](requests-4-reserve-idles-small-fleet.md) corrected its size, and has later figures. See [history-2](history-2-fair-share-across-routers.md) for the rest.

## Attempts

A reserve of `1 + 2 * sqrt(1 + light streams)`, updated per tick, refused 61% of the light tenants in
tests/router/test_small_fleet_fairness.py. In simulated time, over 6 seeds:

| Workers | Light key refused: ce442ee | After | Streams in use: ce442ee | After |
| --- | --- | --- | --- | --- |
| 1 | 12 to 24% | 5 to 9% | 21.8 | 20.7 |
| 4 | 46 to 55% | 6 to 11% | 25.0 | 21.8 |

A burst of the light key can exceed any reserve that leaves most of 24 streams in use. I first concluded that only cutting
admitted answers could serve it. But agents accept streams above the routers' target. So while one key, or one tenant of the
request's key, holds over half of all streams, another client may use a replica up to 1.25 times its rated streams. The
dominant client is refused until the excess has ended. Without such a client nobody would give the streams back, so the target
applies. Over 4 seeds:

| Workers | Light key refused: reserve alone | With the slack | Streams in use |
| --- | --- | --- | --- |
| 1 | 4 to 9% | 0 to 0.9% | 21, unchanged |
| 4 | 11 to 15% | 0 to 3.4% | 22, unchanged |

On real processes with four workers, 0 of 82 light requests were refused, against 14 of 75 before (one run each).

## Test

`test_light_key_of_a_small_fleet_is_served_from_the_start` in tests/router/test_fair_share.py. Both variants fail without the
fix.

## Cost

The streams in the first table. During a light client's burst, answers on a replica are up to a quarter slower.
