# adopter-4: SIGHUP installed a foreign or expired certificate

**Found by** an independent model tester, who mistyped `--ca-directory`.

**How it showed.** The ledger logged "reloaded all certificates", and its peers could no longer connect. After the repair it still wrote about 60 gRPC errors per second.

**Cause.** A reload checked only that the key matched. The handshake check existed in `spotmesh validate` alone. The etcd channels of the earlier certificate stayed open, and kept dialing.

**Fix.** `runtime/certificate_checks.py` has the checks for both. A reload reads the files once, checks those bytes, and then hands the same bytes to every user. It also refuses three certificates that `validate` cannot judge:

- a replica's certificate in place of a node's;
- one without the host of the process's etcd member;
- an internal one with another type of key. OpenSSL keeps one certificate per type in a context, so links could have gone on presenting the old one.

An earlier etcd channel closes once it has no call or watch. An encrypted key is an error, where OpenSSL would have prompted for its password.

**Rejected.**

- Requiring that the earlier `ca_file` accepts the new certificate. A process that started with the wrong authority could then not be repaired by a reload. So a foreign certificate that is installed together with its own `ca.crt` is still accepted, as by `validate`.
- The same checks at the start. A router with an expired certificate still serves clients that do not verify it, and its status says so.

**Cost.** A reload makes up to three handshakes in memory.

**Tests.** `tests/runtime/test_reload.py`.
