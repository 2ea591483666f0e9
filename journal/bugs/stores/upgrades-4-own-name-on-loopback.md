# upgrades-4: a member whose name resolved to loopback did not say so

**Found by.** An independent model tester.

**Symptom.** With `127.0.1.1 NAME` in `/etc/hosts`, as Debian writes it, no store formed. Each `/readyz` said that the others did not report, and advised `recover-store`.

**Cause.** A member binds what its name resolves to, and did not look at the result.

**Fix.** While such a member is not ready, its `/readyz` first names the bound address and `/etc/hosts`. The operator must still correct that file.

**Rejected.** Refusing to start: members on one host work with such names, also in 0.2.0. Binding every interface instead: that opens ports where the operator did not ask for them.

**Test.** `tests/store/test_supervisor.py`, `test_member_reports_a_host_name_that_resolves_to_loopback`.

**Limit.** The other roles bind their names in the same way, and do not report it.
