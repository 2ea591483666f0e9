# requests-4: an occasional second key idles half of a small fleet

An independent model tester found this regression at d295cdb, on real processes. With one short request of a second key every
10 s, 3.4 of 8 streams were in use while requests were refused, against 5.9 at ce442ee.

## Cause

The fix of known-28 let the heavy key's own refusals start the reservation, and reserved at least 6 streams whatever the
light key used.

## Fix

The reserve follows the light clients' recent peak: three times that, less one, and at least 2, of which one stays free.

## Attempts

Twice the peak refused 36% of the light tenants in tests/router/test_small_fleet_fairness.py, which allows 33%. With three
times, the light key of [known-28](known-28-small-fleet-fairness.md) has 3 to 10% refused on one worker and 7 to 14% on
four, with 21 to 23 of 24 streams in use.

## Test

`test_occasional_request_of_a_second_key_reserves_little` in tests/router/test_fair_share.py. It fails without the fix.

## Cost

One stream, while a second client has been seen in a shortage.
