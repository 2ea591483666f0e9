# A restarted worker cannot start with invalid TLS files

**Open.** [An independent check](../../measurements/independent-check-receipts.md) replaced a router's key file by an invalid one, sent SIGHUP, and killed the worker.
The reload was refused as documented. The new worker then failed in a loop, and the router refused connections.

**Cause.** Each worker reads the files itself. The supervisor keeps no copy of the last valid ones.

**Proposed fix, not built.** The supervisor validates the files, and passes their contents to its workers, as it does with the API keys.
