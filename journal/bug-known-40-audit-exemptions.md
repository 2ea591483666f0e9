# known-40: the audit's checks excuse too much

It came from the project's own journal and documents.

## Cause

Several rules were coarse, because the audit sees only clients, status and the markets' logs.

## Fix

- `no_refusal_while_idle` applies again once the floor has held, and no fault of the data plane has been in force, for 10 s.
- `no_untracked` fails if a region has more machines than slots for 60 s at any time.
- A machine counts toward the floor only after its load time.
- A 409 is excused by a ledger error only if that attempt lasted long enough to have had its whole answer.

## Still open

Any replica's fault exempts all concurrent attempts from timing, and `resumption` is skipped beside a heavy tenant. A client
cannot see which replica it had, so the audit would need its own reader of the engines' logs.

## Test

Four more records in `BAD_RECORDS` of tests/audit/test_checker.py, and an expected failure for the open part.

## Cost

None.
