# A resume that agents kept rejecting never ended

**Found.** An independent model tester suspected it from the code. A test confirmed that `stall_timeout_s` never applied.

**Cause.** Each rejection put the stream into the queue with a wait of 0.

**Fix.** The wait belongs to the stream, and restarts only after a replica has accepted it.

**Test.** `test_resume_that_is_always_rejected_ends_after_the_stall_timeout` in `tests/router/test_resume.py`.

**Cost.** None.
