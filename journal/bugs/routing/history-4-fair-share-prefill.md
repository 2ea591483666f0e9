# history-4: a prefill shortage refuses the key with short prompts

An independent model tester found it at ce442ee, on real processes. A key with 0.2% of the prompt tokens had 76 to 78% of its
requests refused with `over_fair_share`.

## Cause

One pressure stood for three resources, and clients were ranked by open streams for all of them.

## Fix

Each resource has its own pressure and ranking: the worker's capacity, the replicas' streams, and prefill. For prefill,
agents report each heavy client's prefill time for uncached tokens, which decays over 5 s, in the reports of
[history-2](history-2-fair-share-across-routers.md). Only the agent knows what is cached.

## Test

`test_prefill_shortage_is_charged_to_the_long_prompts` in tests/router/test_fair_share.py, for keys and tenants, on one
worker and two. All fail without the fix.

## Cost

Agents of ce442ee report nothing, so until they are replaced, a prefill shortage is served in order of arrival.
