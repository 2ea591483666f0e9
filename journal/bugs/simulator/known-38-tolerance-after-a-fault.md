# known-38: the checker's clock tolerance hides late refusals

It came from the project's own journal and documents. Three refusals of 1.05 s passed because they were sent 15 to 21 ms
after a router's pause.

## Cause

The tolerance of 100 ms extended a router's fault past its end, and an exempt attempt has no time limit.

## Fix

An attempt that is sent after the end of its router's fault is timed. The tolerance stays before a fault, and for replicas,
whose records come from other clocks. An attempt that overlaps its own fault stays exempt as a whole, which is how the
promise is defined; it still counts as bad.

## Test

`test_attempt_sent_just_after_a_pause_is_timed` in tests/check/test_stream_promises.py.

## Cost

A harness that sends SIGCONT late now charges that delay to the router.
