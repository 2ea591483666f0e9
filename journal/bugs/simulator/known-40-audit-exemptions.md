# known-40: the audit's checks excuse too much

It came from the project's own journal and documents.

## Cause

Several rules were coarse, because the audit sees only clients, status and the markets' logs.

## Fix

- `no_refusal_while_idle` applies again once the floor has held, and no fault of the data plane has been in force, for 10 s.
- `no_untracked` fails if a region has more machines than slots for 60 s at any time.
- A machine counts toward the floor only after its load time.
- A 409 is excused by a ledger error only if that attempt lasted long enough to have had its whole answer.
- A replica's fault or a partition exempts an attempt from timing only if it hit the attempt's own router, or a machine whose engine logged
  the attempt's ID. The audit has its own reader of those logs. A replica that has just fallen silent cannot log, so attempts sent in a fault's
  first 2 s are exempt too. Partitions of ledgers, stores and controllers exempt nothing.
- `resumption` applies beside a heavy tenant, unless the fleet is below its floor.
- `no_queueing` subtracts only the prefill of the tokens that the answer's usage reports as uncached. That is the audit's part of known-49.

## Test

Five more records in `BAD_RECORDS` of tests/audit/test_checker.py, and the two tests at its end.

## Cost

None.
