# clouds-1: most preemptions on Compute Engine were recorded as retirements

**Found by** an independent model tester, against a stub of Google's documented behavior.

**How it showed.** With SIGTERM 0.1 s after the `preempted` flag, 0 to 2 of 8 preemptions were recorded, and most successors went to the preempted zone.

**Cause.** The agent polls once a second. At SIGTERM it reported `draining` at once, and an idle agent exited before its next poll.

**Fix.** At a shutdown without a notice, the agent first asks its provider once more, for up to 0.25 s. That holds for every provider, since any cloud may do both together.

**Failed attempt.** A plain timeout around the second call. I withdrew it on reading that the tests' machine shares one future between calls, which the timeout would have cancelled under the regular poll. A third-party provider may do the same.
Accepting a notice for a draining record, as the tester suggested, would not help an agent that has already exited.

**Cost.** Every shutdown without a notice begins its drain 0.25 s later. A metadata server that needs longer still hides the preemption.

**Test.** `test_notice_that_arrives_with_the_shutdown_is_reported_before_the_drain`, which fails on 0.4.0. The original scripts and their controls pass on real processes.
