# reported-4, reported-3, carried-24: a worker that could not start

**Found by** an independent model tester, from other projects' public bug reports. carried-24 was a suspicion in this journal.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| reported-4 | With its working directory deleted, a router exited when one worker was replaced, and cut 12 of 12 streams. | Any error of `Process.start()` cancelled the pool's `TaskGroup`. | A failed start is retried with a backoff of 0.5 to 10 s. A supervisor without a working directory moves to `/`. |
| reported-3 | One worker restarted 31 to 52 times in 48 s, while the status said `healthy`. | Only the log had the cause. | A worker writes its cause to a file in memory. `/readyz` and the status show it until a worker of that index listens. |
| carried-24 | Not seen in use. | `multiprocessing` writes a child's arguments to a pipe, whose read end the parent keeps open. Above 64 KiB, a dead child blocks that write. | The configuration and the certificates travel in a file in memory. |

A worker that has served is still restarted after 0.5 s. Only the message of a `ConfigError` or an `OSError` reaches the status, because another could quote a request. A CPU of `worker_cpus` that has gone leaves the worker unpinned, with a warning.

**Cost.** One descriptor per worker, and one optional field in the demand report, which a controller of 0.4.0 ignores.

**Tests.** `tests/router/process/test_worker_start.py`.
