# A restarted worker cannot start with invalid TLS files

[An independent check](../../measurements/independent-check-receipts.md) replaced a router's key file by an invalid one, sent SIGHUP, and killed the worker.
The reload was refused as documented. The new worker then failed in a loop, and the router refused connections.

**Cause.** Each worker read the files itself. The supervisor kept no copy of the last valid ones.

**Fix.** The supervisor validates the files, and passes their contents to its workers, as it does with the API keys. It does the same with the cluster and admin tokens:
a worker that read a replaced cluster token was refused by its own supervisor.

Python's `ssl` loads a key only from a path. A temporary file would put the key on a disk, and some Python builds lack `os.memfd_create`. So the path is a pipe's, under `/proc/self/fd`.
That limits each file to `fs.pipe-max-size`, which is 1 MiB by default.
