# Nested arrays blocked workers and agents for seconds

**Found.** An independent model tester found it. A body with 8 million arrays and few commas paused all streams for up to 4.3 s,
and replicas were evacuated in turn.

**Cause.** Only commas were limited, and the only limit on depth was the interpreter's.

**Fix.** `protocol/json_scanner.py` limits depth, containers, commas and digits before anything is decoded. It skips strings, so a
prompt full of code counts toward none of them.

**Test.** `tests/router/test_json_limits.py`, with a property test over splits into reads. In the tester's cases the longest gaps
are now 0.08 s and 0.27 s, and no replica is evacuated.

**Cost.** Parsing a chat with 5 KB of code takes 31 µs instead of 6, of about 450 µs per request (one run). Bodies nested over 128
deep are refused.
