# operations-2: replacing the only router shrank the fleet

An independent model tester found it on ce442ee. While the first copy drained, demand was halved or fell to one stream, and status
alternated to `degraded`.

**Cause.** Both copies reported into one window.

**Fix.** Reports carry an ID per process, and windows are kept by name and ID. A router is ready if any copy is. A successor's
rates are taken over the full 10 s, since its clients are still in the predecessor's window.

**Test.** `test_two_processes_of_one_router_add_up` in tests/controller/test_silent_routers.py.

**Cost.** One more field per report, which ce442ee ignores.
