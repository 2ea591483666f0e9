# adopter-4: SIGHUP installed a foreign or expired certificate

**Found by** an independent model tester, who mistyped `--ca-directory`.

**How it showed.** The ledger logged "reloaded all certificates", and its peers could no longer connect. After the repair it still wrote about 60 gRPC errors per second.

**Cause.** A reload checked only that the key matched. The handshake check existed in `spotmesh validate` alone. The etcd channels of the earlier certificate stayed open, and kept dialing.

**Fix.** `runtime/certificate_checks.py` has the checks for both. A reload reads the files once, checks those bytes, and then hands the same bytes to every user. It also refuses three certificates that `validate` cannot judge:

- a replica's certificate in place of a node's;
- one without the host of the process's etcd member;
- an internal one with another type of key. OpenSSL keeps one certificate per type in a context, so links could have gone on presenting the old one.

An earlier etcd channel closes once it has no call or watch. An encrypted key is an error, where OpenSSL would have prompted for its password.

**The first fix was incomplete (goals-4).** It verified the certificate only against the new `ca_file`, so that a reload could repair a process that had started with the wrong authority. An independent model tester then copied all three files of the mistyped directory, and the router lost its peers at their next restart. Now `ca_file` must keep an earlier authority, or the earlier ones must accept the new certificate. That repair takes a restart, as the guide says of any change of the authority. The test of etcd's channels had replaced the authority too; it now adds one.

**Rejected.** The same checks at the start. A router with an expired certificate still serves clients that do not verify it, and its status says so.

**Cost.** A reload makes up to three handshakes in memory.

**Tests.** `tests/runtime/test_reload.py`.
