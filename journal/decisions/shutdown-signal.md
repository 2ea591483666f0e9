# A signal that was ignored

One CI run of the deployment guide's steps hung in its last `wait`. The ledger had logged nothing, kept running for 167 s
after its SIGTERM, and stopped at once on the next.

A role's handler cancels its main task only once, because a service manager and a parent may both signal it. It took
`task.cancelling()` as evidence of an earlier signal. But `asyncio.timeout` also cancels the task, and the count stays at 1 for
one loop iteration. An idle ledger lets a timeout expire in its main task every 150 ms. The handler now keeps a flag of its own.
The second cancellation raises the count to 2, so the timeout passes it on instead of raising `TimeoutError`.

| Check | Before | After |
| --- | --- | --- |
| A signal in the iteration in which a timeout expires (`tests/runtime/test_process.py`) | Ignored | Stops |
| Ledgers that ignored a SIGTERM at a random time, both versions at once on a saturated machine | 3 of 3,741 | 0 of 3,764 |

`asyncio.wait_for` on Python 3.11 can also lose a cancellation, when its future completes in the same iteration. Its two uses,
both in the agent, became `asyncio.timeout`. No failure had been seen there.
