# known-37: without TLS, any local process can use a store (open)

**Found by.** The project's own journal and documents.

**Symptom.** Members without `security.tls` accept any process on their host.

**Cause.** etcd's peer port authenticates only by certificate.

**Fix.** None. A password on the client port would lock out clients of ce442ee during an upgrade, and leave the peer
port open. `security.tls` closes both.

**Test.** `tests/store/test_supervisor.py`,
`test_member_without_tls_refuses_a_local_process_that_lacks_the_cluster_token`, is expected to fail.
