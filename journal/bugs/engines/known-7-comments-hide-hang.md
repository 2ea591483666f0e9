# Comments hid a hang during a long prefill (known-7)

**Found by.** The project's own journal and documents.

**How it showed.** The hang was noticed only after 600 s.

**Cause.** Each comment extended the time for which the prefill counted as running, which in turn kept comments acceptable.

**Fix.** Only reported work extends a prefill. After it, comments explain 1.5 s plus `first_token_s` on a server that reports its
work, and 60 s on another.

**Test.** `tests/agent/test_progress.py`, `test_comments_do_not_extend_a_long_prefill`.

**Cost.** On a server that sends only comments, a prefill that exceeds its allowance by 60 s counts as a hang.
