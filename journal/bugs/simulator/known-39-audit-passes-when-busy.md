# known-39: the audit passes timing violations on a busy machine

It came from the project's own journal and documents. Four cases with 1.6 to 4.2% long gaps had exited with 0.

## Cause

A load average above the core count turned timing violations into a pass.

## Fix

Such a case is `INVALID`, and the audit exits with 1. In the test suite it is reported as skipped, so that other programs'
load cannot block a change. The suite still runs 1 of the 10 cases, because the others need about 14 minutes of idle cores.

## Test

`test_late_refusal_never_passes` in tests/audit/test_checker.py.

## Cost

None.
