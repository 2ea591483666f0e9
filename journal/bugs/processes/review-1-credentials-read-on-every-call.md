# review-1, billing-13: a half-replaced certificate ended routers and controllers

**Found by** three independent model testers, who each renewed a certificate as the guide says.

**How it showed.** `node.crt` was replaced a second before `node.key`, without SIGHUP. A standby controller exited with code 2 within 1 s. A router with a rate-limited key and a stopped peer killed its workers, and cut 8 of 8 streams.

**Cause.** Credentials had several sources. Links used contexts that SIGHUP replaced. Each admin call read the certificate, its key and the admin token from the disk, and raised a `ConfigError` that no caller expected. So did a provider or store client that was created later. etcd itself read the files for every handshake.

**Fix.** `runtime/loaded_certificate.py` and `load_secrets()` hold one copy per process, and only the first use reads the disk. Listeners, admin calls, gRPC channels and the expiry metric all take that copy. A router's workers get the supervisor's. etcd gets two files in memory, which only an accepted reload rewrites. Chain and key share one of them, so that one write replaces both.

**Rejected.**

- Catching `ConfigError` in the five callers. The next caller would forget it, and calls would still fail while the files are wrong.
- Passing a credentials object to every caller of `call_admin`. It is the same single copy, with many more signatures changed. The price of the registry is that tests clear it.
- Copies for etcd in its data directory. Backups of that directory would then contain the key.
- Giving a static host's agent the host's copy. Operators renew that certificate by replacing the files and rolling out, so a new agent must read the disk.

**Cost.** A replaced certificate now takes effect only at SIGHUP or a restart, also for admin calls and etcd. The guide already required that. The per-token path is unchanged.

**Tests.** `tests/end_to_end/test_damaged_files.py` removes, truncates and corrupts six files under traffic, with and without SIGHUP, for the store, ledger, controller, router and agent. It does not run a static host or an overflow agent. See also `tests/runtime/test_admin.py` and `test_replica_certificates.py`.
