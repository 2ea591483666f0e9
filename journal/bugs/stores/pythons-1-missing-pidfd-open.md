# pythons-1: some builds of Python left etcd's peer connections without a timeout

**Found by.** The project's tests, on conda-forge's Python 3.14.

**Symptom.** The fix of partitions-9 was silently off.

**Cause.** That build has no `os.pidfd_open`, and the AttributeError ended a background task.

**Fix.** The supervisor makes the system call through libc, as it does for `pidfd_getfd`.

**Test.** `tests/store/test_peer_sockets.py` removes `os.pidfd_open`.
