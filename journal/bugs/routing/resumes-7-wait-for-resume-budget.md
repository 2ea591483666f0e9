# Requests that waited for the resume budget got an error event instead of a status

**Found.** An independent model tester found it, as a regression of the fix of runs-1. With an engine that answers 503 when full,
1,014 of 1,500 requests got 200 and then an error event, which SDKs do not retry.

**Cause.** That fix let a request without a token wait beyond its TTFT target whenever a replica had room. It was meant for prefill queues, but also covered
an empty resume budget, and the head is sent after 3 s.

**Fix.** A request that lacks budget fails at its target again. The case now has 1,198 statuses of 503 and no such event. In the tester's own case, none of 900 waits over 1.8 s.

**Test.** `test_new_request_without_resume_budget_gets_a_status_at_its_ttft_target` in `tests/router/test_resume.py`.

**Cost.** In a wave that empties the budget, requests without a token fail at their target, as before that fix.
