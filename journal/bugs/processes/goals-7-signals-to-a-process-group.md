# goals-7: signals to a process group ended etcd, or logged a traceback

**Found by** an independent model tester, who checked the other fixes of signals.

**How it showed.** SIGHUP to a store member's process group ended its etcd. Ctrl-C during a worker's imports logged a `KeyboardInterrupt` traceback in 2 of 5 runs.

**Cause.** Both children still had the signal's default action.

**Fix.** etcd starts with SIGHUP ignored, which Go's runtime keeps. A worker starts with SIGINT blocked, as SIGHUP already was, until it has its handler.

**Rejected.** A session of its own for etcd. A stop or a kill of the member's process group would then miss etcd.

**Tests.** `tests/runtime/test_ordinary_hosts.py` and `tests/router/process/test_worker_start.py`.
