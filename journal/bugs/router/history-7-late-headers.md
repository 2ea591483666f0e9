# A stream's headers took up to 4.5 s

**Found.** An independent model tester found it. The documents promise 3 s.

**Cause.** The age of 3 s was checked every 1.5 s.

**Fix.** Young streams wait in order of admission, and each tick checks the oldest.

**Test.** `test_head_does_not_wait_for_the_next_round_of_comments` in `tests/router/test_silence.py`. The tester's case now
measures 2.91 to 2.99 s.

**Cost.** An engine's error after 3 s is always an event, not a status.
