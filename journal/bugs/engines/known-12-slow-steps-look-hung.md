# An engine with slow steps counted as hung (known-12, partly fixed)

**Found by.** The project's own journal and documents.

**How it showed.** On llama.cpp, one long prompt moved three times. An engine that sends only comments counted as hung for a
second.

**Cause.** Only events of the stream counted as work, and the first came too late.

**Fix.** That of apis-3: a better estimate for the first step, and reported work after it. Each step may take twice as long as the
previous one.

**Test.** `tests/agent/test_progress.py`, `test_prefill_that_outlasts_its_estimate_is_not_a_hang_while_the_engine_reports_work`.

**Other options.** Before its first comment, a server without work reports looks exactly like a hung one. The test that is
expected to fail for this has the same input as `test_engine_that_hangs_before_the_first_token_has_speed_zero`. Only a larger
`first_token_s` separates them.

**Cost.** That of apis-3.
