# A stray line in the keys file was not in status, and kept the router from restarting

**Found.** An independent model tester found it with the line `Team Alpha`.

**Cause.** A reload skipped an invalid line, but the start refused it. The report to the controllers had no field for the error.

**Fix.** A router starts if the file grants any key, and its report carries the first error, which `spotmesh status` shows as a warning. `validate` still refuses the file.

**Test.** `test_router_starts_with_an_invalid_line_in_the_keys_file_and_reports_it` in `tests/router/test_supervisor.py`, and
`test_warning_of_routers_is_a_warning_of_the_service` in `tests/controller/test_status.py`.

**Cost.** 0.2.0's controllers ignore the new field.
