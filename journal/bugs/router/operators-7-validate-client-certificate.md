# operators-7: `validate` accepted an expired client-port certificate

An independent model tester found it at bf54ba4. `certificate` also signed with an expired authority, or with another authority's key.

**Cause.** `validate` read only `security.tls`, and `certificate` only parsed the authority's files.

**Fix.** `validate` loads each router's certificate whose key it can read, and refuses an expired one. Other hosts do not have those files, so a missing
key is no error. `certificate` checks the authority before it writes anything.

**Tests.** `test_validate_checks_the_client_ports_certificate` and the next test in tests/setup/test_commands.py.
