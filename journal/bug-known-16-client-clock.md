# known-16 and known-43: a client's clock decides whether it is served

It came from the project's own journal and documents. An independent model tester reproduced it: in a shortage, a client
whose clock was 2 s slow had 6% of its requests served, and its twin 62%.

## Cause

The shedder took the time in a UUIDv7 for the time of the first attempt, and 6f7df6c gave such overdue attempts full
pressure. That commit also dropped the test case in which a light tenant's overdue attempt is admitted (known-43).

## Fix

An attempt is overdue only if this worker refused the same ID over half the TTFT target ago, by its own clock. It remembers
the last 8,192 refused IDs. The rule is again that before 6f7df6c: an overdue attempt gets a quarter of its tenant's cap,
which spares light tenants and idle ones.

## Test

`test_slow_client_clock_does_not_lower_a_share` in tests/router/test_fair_share.py fails without the fix.
`test_only_an_old_request_of_a_tenant_near_its_cap_is_shed` in tests/router/test_admission.py has its former cases again.

## Cost

The gain of 6f7df6c is given up: [at 1% overload](admission.md#shallow-shortages), it had lowered bad requests by 19%, and
raised those that never complete by 4 to 14%. A retry that reaches another worker counts as new.
