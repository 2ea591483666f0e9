# An engine that failed every generation stayed ready (records-4)

**Found by.** An independent model tester.

**How it showed.** Two of four engines answered every generation with 500, and `health_path` with 200. They counted as ready for
the whole run, and 9% of ordinary requests got `engine_failed`.

**Cause.** Only `health_path` and the process's exit could fail an engine. A failed probe ends at once, so it gives no low speed.

**Fix.** After any generation fails, the agent requests one token twice a second until one succeeds. After eight failures in a row,
the engine has failed, so it is restarted or counts as loading until it generates again. A server that still runs an answer from
before the first failure may only be full, so the agent waits for that answer's end.

**Test.** `tests/http_engine/test_lifecycle.py`,
`test_healthy_server_that_fails_every_generation_fails_once_earlier_answers_have_ended`.

**Other options.** Counting clients' failed requests would let one client restart engines. Counting the idle probes would miss a
replica under load, which gets none.

**Cost.** Up to two requests for one token per second while requests fail.

**Later finds.** [resumes-4](resumes-4-full-engine-restarted.md) and [resumes-6](resumes-6-rejecting-engine-stays-ready.md).
