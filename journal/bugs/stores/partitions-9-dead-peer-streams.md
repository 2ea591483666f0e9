# partitions-9: no election soon after a healed partition

**Found by.** An independent model tester.

**Symptom.** etcd's leader was cut off for 58 s. When its successor was cut off 7 s after that had healed, commits
stopped for 21 to 37 s.

**Cause.** Peer streams survived the partition in TCP's backoff. etcd means them to time out after 5 s, but 3.5.16's
`timeout_transport.go` sets `Dial`, which Go ignores because `transport.go` sets `DialContext`.

**Fix.** Twice a second, the supervisor sets a 6 s `TCP_USER_TIMEOUT` and keepalives on its child's new peer sockets,
through `pidfd_getfd`. A relay was rejected, because all Raft traffic would then depend on a Python event loop. The
original script measured 1.8, 2.1 and 1.8 s.

**Test.** `tests/store/test_peer_sockets.py` checks the options. The partition itself needs network namespaces, and is
not in the suite.

**Costs and limits.** It needs Linux 5.6 and permission to trace a child. Otherwise the member logs a warning and
behaves as before. In a run with three leader partitions 6 s apart, the last still held commits for 6.8 s, which was not
traced. A later run of 15 leader partitions of 4 to 30 s, each 6 s after the last had healed, did not reproduce it: commits
paused for 1.2 to 1.5 s.
