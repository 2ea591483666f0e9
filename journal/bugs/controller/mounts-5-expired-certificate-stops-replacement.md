# mounts-5: an expired certificate stopped the replacement of unreachable replicas

**Found by.** An independent model tester, in the first fix of [records-7](../router/records-7-expired-certificate.md).

**Symptom.** Routers reached 4 replicas for a floor of 6, and nothing was launched in 80 s.

**Cause.** The expiry was reported as `unready_reason`, so the controller took a serving router for one that dials nothing.

**Fix.** The expiry has its own field, which only status reads.

**Test.** `test_expired_client_port_certificate_reaches_status_and_controllers` in tests/router/test_supervisor.py.

**Cost.** One more field per report.
