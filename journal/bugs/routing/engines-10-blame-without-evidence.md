# Two unrelated engine exits ended a healthy stream with "do not retry"

**Found.** Three independent model testers found it (engines-10, apis-5, history-5). After SIGKILL to two engines, about 4% of
streams ended with `engine_failed`.

**Cause.** A request was blamed whenever two attempts lasted about as long, even if the answer advanced in both.

**Fix.** Only attempts without progress are evidence. An engine made progress if it sent a second output, or served the stream for
0.5 s. Four engine failures still end a request with the error that is not retried.

**Test.** `test_answer_that_advances_survives_three_engine_failures` in `tests/router/test_resume.py`. All three testers' cases
pass.

**Cost.** A request that crashes engines in mid-answer reaches three or four of them, where it could be stopped at two before.

**Not kept.** Equal progress in both attempts as evidence: one tester's unrelated kills were exactly 30 characters apart. Any
growth of the transcript as progress: a request that crashes at its first token would reach four engines.

The rule of 0.5 s caused [a regression](requests-1-withheld-crash.md), and was replaced.
