# Refusals were late just after a router's pause

**Found.** The project's journal recorded it, and an independent model tester reproduced it. After pauses of 3 to 4 s, 21 of 3,481
refusals took up to 1.03 s.

**Cause.** The accept queue of 1,024 was probably full, since a dropped SYN costs a second. New requests went before the backlog
only after pauses of over 5 s.

**Fix.** The queue holds 4,096, and the backlog is deferred after any pause of 1 s, newest first. The tester's case then had no
late refusal among 3,519 (one run). A pause that fills the larger queue still costs a second.

On a loaded machine the case still had 4 to 21 late refusals in 5 of 11 runs. Its client's own event loop stalled for 0.2 to 0.5 s in every run. In
the two failures that were traced, the late requests were sent within 10 ms of each other, 0.8 and 2.8 s after the pause. A client in a separate process,
with 50 new connections per second, saw no refusal over 0.1 s after a pause in the eight runs that had it. So these are attributed to the script's client.

**Test.** `test_request_after_a_short_pause_goes_before_those_that_waited` in `tests/router/test_partitions.py`.

**Cost.** The oldest requests of a pause wait longest.

**Not kept.** Deferring in order of arrival: requests sent in the first 20 ms joined the end of the backlog, and 50 of 3,463 took
up to 0.32 s.

**Later runs.** On a busy host the tester's case failed three times, with 3 to 24 of about 3,500 refusals late by up to 0.59 s. Its
own client stalled for 0.34 to 0.51 s in those runs. With only that client's garbage collector disabled, two runs had no late refusal,
and stalls of up to 0.15 s. So the client probably measured its own collections.
