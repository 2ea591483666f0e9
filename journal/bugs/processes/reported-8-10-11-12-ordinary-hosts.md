# reported-8, -10, -11, -12: faults of ordinary hosts

**Found by** an independent model tester, from other projects' public bug reports.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| reported-8 | As PID 1, three engine restarts left 12 zombies. | Nothing reaped orphans. | As PID 1, `main()` forks. The parent reaps, forwards signals, and exits with the child's code. |
| reported-10 | 1,100 idle connections to the admin port used up a router's 1,024 descriptors. | The port had no limit. | Connections that have sent no token get a quarter of the descriptors, and at most 1,024. The oldest gives way. |
| reported-11 | With `localhost` addresses and IPv6 disabled, every role exited. | Each resolved address had to bind. | Every listener skips the addresses that the host lacks, unless it has none. |
| reported-12 | A role with a closed standard input aborted at its exit. | The event loop took descriptor 0. | `main()` opens `/dev/null` on closed descriptors 0 to 2. |

**Of the same kind.** A SIGHUP during a role's imports ended it. It now waits for the handler, from the moment that the command line is parsed.

**Rejected.**

- Reaping in the role's own process. `waitpid(-1)` would take the exit codes that `subprocess` waits for.
- An init program in the images. It would not help users' own images.
- Refusing new admin connections at the limit. Idle peers could then keep the readiness probe out.
- Counting connections in aiohttp. It does not see one that has not finished its TLS handshake, so `AdminListener` accepts them itself.

**Cost.** A container has one more idle process. Each accepted admin connection scans the list of those without a token.

**Tests.** `tests/runtime/test_ordinary_hosts.py`, and the last test of `test_admin.py`.
