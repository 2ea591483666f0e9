# A hang behind non-streaming answers went unnoticed (known-2, partly fixed)

**Found by.** The project's own journal and documents.

**How it showed.** An engine that hung while such answers filled its slots counted as ready for 600 s.

**Cause.** The agent sent no probe to a full engine, because a queued probe would look like a hang.

**Fix.** It always probes, and only reported work explains a queued probe (apis-2).

**Test.** `tests/http_engine/test_hang_detection.py`, `test_engine_that_hangs_with_only_whole_replies_is_noticed`. Its last case
is expected to fail.

**Other options.** A server with neither `/slots` nor the metrics of vLLM, whose HTTP layer outlives its model, sends the same
bytes whether it is full or hung. Counting its queued probe as a hang is apis-2. Not built: a deadline from the answers' token
limits, which would help only where those are far below the default of 32,768.

**Cost.** None beyond that of apis-2.
