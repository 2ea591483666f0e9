# core-2 and core-3: answers failed although a replica could finish them

**Found.** An independent model tester found both on real processes.

- core-2: with every other replica under notice, 9 to 12 of 24 answers failed. They needed 2 s more, and a replica had room and 10 s left.
- core-3: an engine hung during a rollout, and 9 of 24 failed. If the same engine was killed, all completed.
- By reading: in a fleet of over 32 replicas, the last replicas of a stream's revision may be outside the worker's subset, or draining and so not listed.

**Cause.** A resume required time for 512 more tokens, which suits admission, where the alternative is a refusal. A move after a stall had its own search, without the fallbacks of a cut.

**Fix.** `TargetChooser.choose_target` serves cuts, stalls and slow moves. After the usual choice it tries, in order:

1. A draining or retiring replica of the stream's revision that has enough time.
2. A restart on another revision, if the client has seen nothing, and no replica of its revision has enough time.
3. The replica under notice that has the most time left.

If the revision has no usable link, the worker dials up to four more of its replicas every 0.2 s. It remembers the last 1,024 that left the directory, because draining ones are among them.
It does not dial if the revision's replicas are merely full, since an overload would then cause a stream of handshakes.

The caller still decides whether a move is worth it. A slow move accepts only step 1. A stall accepts a restart once it has lasted 4 s, since a pause of 1.2 s should not discard minutes of work.
At the stall's timeout the alternative is failure, so any target will do, with or without spare capacity or budget.

A non-streaming answer now continues on a draining replica where it used to start again on the new revision.

**Cost.** A stream that goes to a replica under notice may need one more prefill. `benchmarks.goodput` shows no loss: see [the table](resume-budget-and-idle-prefill.md).

**Test.** `tests/router/dispatch/test_targets.py`, and `test_worker_dials_the_last_replica_of_a_missing_revision` in `test_subset.py`. The tester's three scripts pass.
Dialing has not run on real processes with over 32 replicas.
