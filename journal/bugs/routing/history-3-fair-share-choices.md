# history-3: with `n` above 1, fair sharing refuses the light key

An independent model tester found it at ce442ee, on real processes. Beside a key that sent `n: 8`, a key that needed 40 of
168 streams had 59 to 64% refused.

## Cause

The shedder counted requests, while replicas count sequences.

## Fix

Shares and occupancy count each choice.

## Test

`test_each_choice_counts_toward_a_share` in tests/router/test_fair_share.py.

## Cost

None.
