# known-16 and known-43: a client's clock decides whether it is served

It came from the project's own journal and documents. An independent model tester reproduced it: in a shortage, a client
whose clock was 2 s slow had 6% of its requests served, and its twin 62%.

## Cause

The shedder took the time in a UUIDv7 for the time of the first attempt, and 6f7df6c gave such overdue attempts full
pressure. That commit also dropped the test case in which a light tenant's overdue attempt is admitted (known-43).

## Fix

An attempt is overdue only if this worker refused the same ID over half the TTFT target ago, by its own clock. It remembers
the last 8,192 refused IDs. An overdue attempt is refused first only if its key is among the heaviest and its tenant holds
more than the mean.

## Attempts

The first fix returned to a quarter of the tenant's cap, and removed two test cases of 6f7df6c. An independent model tester
pointed out that those asserted documented behaviour and not the bug. The present rule passes the cases from before and after
6f7df6c.

## Test

`test_slow_client_clock_does_not_lower_a_share` in tests/router/test_fair_share.py fails without the fix.
tests/router/test_admission.py has the cases of overdue attempts.

## Cost

A retry that reaches another worker counts as new, so part of [the gain of 6f7df6c](../../decisions/admission.md#shallow-shortages) is lost.
That was not measured.
