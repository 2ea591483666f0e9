# field-2: a stalled log reader stopped key revocation and rollouts

An independent model tester found it at 03726a1. The router's standard error was a pipe, as under containerd, and nobody read it.

**Cause.** Logging wrote to standard error on the event loop, so the main process blocked once the pipe's 64 KiB were full. Every role had
this fault. etcd and the model server inherited the same pipe, so they blocked as well.

**Fix.** `sys.stderr` is a queue of 4 MiB, which a thread writes out. It drops what does not fit, and reports the count. Children write to a
pipe of their own, which another thread empties into that queue. An exit waits at most 2 s for the queue.

| Alternative | Why not |
| --- | --- |
| `O_NONBLOCK` on standard error | The flag is shared with every process that has the descriptor. Go blocks anyway, and Python's engines would raise. |
| `logging.handlers.QueueHandler` | It misses tracebacks and children, and its listener's `stop()` blocks the exit. |
| Redirecting descriptor 2 itself into a pipe | The interpreter's own fatal errors would be lost with the process that relays them. |

**Test.** tests/runtime/test_log_output.py. The four cases of `test_process_finishes_while_nobody_reads_its_output` hung before.
The tester's script passes unchanged.

**Cost.** SIGKILL loses the lines that are still queued. The model server's standard output now goes to standard error. If that is not a
file, a child blocks after 1 MiB of output while its parent is paused.
