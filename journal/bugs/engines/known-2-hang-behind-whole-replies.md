# A hang behind non-streaming answers went unnoticed (known-2, partly fixed)

**Found by.** The project's own journal and documents.

**How it showed.** An engine that hung while such answers filled its slots counted as ready for 600 s.

**Cause.** The agent sent no probe to a full engine, because a queued probe would look like a hang.

**Fix.** It always probes, and only reported work explains a queued probe (apis-2).

**Test.** `tests/http_engine/test_hang_detection.py`, `test_engine_that_hangs_with_only_whole_replies_is_noticed`. Its last case
is expected to fail.

**Other options.** A server with neither `/slots` nor the metrics of vLLM, whose HTTP layer outlives its model, sends the same
bytes whether it is full or hung. Counting its queued probe as a hang is apis-2.

**Second fix.** Such a server now counts as full only until its replies are overdue: it has finished none in the time that the largest token limit needs at a tenth of the rated speed. That speed is the definition of a hang,
so a merely slow engine is safe. Twice the expected time, as for prefills, would have had an engine at 40% speed terminated.
`test_engine_without_work_reports_that_hangs_is_noticed_by_its_replies_token_limits` shows it.

**What remains.** At 30 tokens/s, a limit of 256 gives 85 s, and one above 1,800 gives nothing before `opaque_timeout_s`. With larger limits, a full and a hung server still send the same bytes.

**Cost.** None beyond that of apis-2.
