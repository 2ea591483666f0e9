# An idle fleet failed a long prompt on /v1/messages (apis-3)

**Found by.** An independent model tester.

**How it showed.** A log of 900 tokens was started on three replicas, and ended with `replica_failed`.

**Cause.** The prefill took longer than twice the estimate from 4 bytes per token, and this API has no progress events.

**Fix.** Reported work extends the time of a prefill (apis-2). The first step has no report before it, so the estimate for a real
server counts every byte that is not a letter or a space as a token.

**Test.** `tests/http_engine/test_hang_detection.py` and `tests/agent/test_progress.py`.

**Cost.** A hang during the prefill of a dense prompt is noticed up to four times later.
