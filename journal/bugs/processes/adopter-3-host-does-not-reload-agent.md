# adopter-3, hosts-8: a static host's agent missed a renewal, or needed the admin token

**Found by** independent model testers.

**How it showed.** After SIGHUP, the host logged success, but its agent kept the old certificate. Once that had expired, restarted routers had no replica, and no alert had fired (adopter-3). With `agent_admin_port`, an agent on a host that was set up as documented exited for lack of the admin token (hosts-8).

**Cause.** The host did not forward the signal, and Prometheus scrapes neither hosts nor agents. The agent's admin port required a file that a replica must not have.

**Fix.**

- The host signals its agent after each reload that it has accepted.
- Forwarding alone would have killed an agent that was still importing. So a role, a worker and a host's agent start with SIGHUP blocked, and unblock it once they have a handler.
- Agents report their first expiry. Controllers export the earliest by region, and `SpotmeshCertificateExpiring` includes it. That covers cloud replicas too.
- The host reloads before it starts an agent, so that the agent's report also stands for the host.
- An agent without a token serves its probes, refuses `/metrics`, and logs why.

**Rejected.** Reading the expiry from the certificate of the agent's link. A link outlasts a reload, so the alert would not clear.

**Remains.** A host without an agent reports no expiry, and neither does an agent of 0.4.0.

**Cost.** An agent with TLS now imports `cryptography`, which takes about 10 MB.

**Tests.** `tests/runtime/test_replica_certificates.py`, and one case of `tests/deploy/test_alerts.py`.
