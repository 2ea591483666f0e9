# resumes-6: an engine that answered every generation with 404 stayed ready

**Found by.** An independent model tester, in the first fix of [records-4](records-4-failing-engine-stays-ready.md).

**Symptom.** It failed 83 of 100 requests, and status was healthy.

**Cause.** Only a server error started the agent's check.

**Fix.** A rejection starts the check too.

**Test.** A case of `test_healthy_server_that_fails_every_generation_fails_once_earlier_answers_have_ended` in tests/http_engine/test_lifecycle.py.

**Cost.** A request for one token after a rejected request.
