# review-3: a ledger's task died unseen, while `/readyz` said ready

**Found by** an independent model tester, in a review of the design.

**How it showed.** The admin token file was absent for 3 s during `recover-ledger`. `CloudClock.run` ended without a log line, and requests with an ID got 503 from then on.

**Cause.** A task's failure mode depended on where it was started. In a role's `TaskGroup`, the dashboard's sampler could end a controller. Under a bare `create_task` with a live reference, an exception is never even logged.

**Fix.** `runtime/tasks.py` has the three ways to start one:

| Way | Tasks |
| --- | --- |
| Essential: the process exits with the exception | The ledger's state machines, the controller's observer and candidate, the agent's confirmation and engine supervision, a worker's ticks, the pool of workers |
| `restart_on_error`: logged, and restarted after 0.5 to 10 s | Every loop of a router's supervisor, links, the ledger's witness, disk record and cloud clock, the status history, the agent's ticks and reports |
| `start_logged_task`: logged | One handshake, dial or count |

The ledger's state machines are essential because a crash is the failure that their safety argument covers, and a standby takes over. No essential task leaves anything to drain: a worker without ticks cannot, and an agent's streams resume elsewhere. The threads for usage records and TLS handshakes now survive an unexpected exception too.

**A failed attempt.** The wrapper first awaited the loop in its own task, and read `cancelling()` to tell a cancellation from a failure. In Python 3.11, a `TaskGroup` whose child fails leaves that count raised. So every loop that contains a group would have ended for good at its first failure. A test showed it, and each attempt now has a task of its own.

**Rejected.** Banning `asyncio.create_task` in ruff. About twenty functions do read their tasks, and would each need a `noqa`. A test lists them instead, and fails for any other.

**Cost.** None on the per-token path. An etcd call has one more done callback.

**Tests.** `tests/runtime/test_background_tasks.py` raises an exception in 40 tasks of four roles and of a worker. It does not inject one in a store member, whose tasks were already in a `TaskGroup`. `test_tasks.py` has the wrapper and the rule.
