# mounts-6: an expired intermediate certificate left status healthy

**Found by.** An independent model tester, in the first fix of [records-7](records-7-expired-certificate.md).

**Symptom.** Every handshake failed, and status had no reason.

**Cause.** Only the first certificate of the file was checked.

**Fix.** The leaf's issuer counts too.

**Test.** `test_expired_client_port_certificate_reaches_status_and_controllers` in tests/router/test_supervisor.py.

**Cost.** The first version counted the whole file, which caused [operators-3](operators-3-expired-cross-certificate.md).
