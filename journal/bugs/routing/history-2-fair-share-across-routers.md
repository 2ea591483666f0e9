# history-2: a flood of one router starves a light key on another

An independent model tester found it at ce442ee, on real processes. A key that needed 20 of 168 streams had 67% of its
requests refused with `over_fair_share`.

## Cause

The shedder combined the fleet's pressure with one worker's counts, so the only key of a worker was always the heaviest. The
same held for the tenants of one key.

## Fix

A Start names its key and tenant by hash. Five times a second, an agent reports its 12 heaviest keys and tenants with the
streams that other workers opened. In a shortage, a worker adds these reports to its own counts. The new fields are optional
and trail their messages, so ce442ee ignores them.

The probability of admitting a new tenant of the heaviest key now falls to 0 at full pressure. It stopped at one over the
key's streams, so enough attempts took the reserved streams too.

## Test

`test_flood_of_one_worker_spares_a_light_client_of_another` in tests/router/test_fair_share.py, for keys and for tenants.
Both fail without the fix.

## Cost

Two integers per Start, and up to 48 entries in a load report five times a second per link. A worker merges them at most once
per tick, and only in a shortage.
