# Streams are cut in every way while clients retry blindly and send duplicates. Needs --store etcd.
extends: world.yaml
name: short-stream-faults
seed: 14
duration_s: 95
traffic:
  blind_retry_share: 0.8
  duplicate_share: 0.03
events:
  - {at_s: 4, type: reclaim, targets: [gcp-us-east], fraction: 0.3, over_s: 1, for_s: 20, notice_s: 0}
  - {at_s: 12, type: pause, role: replica, count: 1, for_s: 5}
  - {at_s: 18, type: slow_replicas, targets: [aws], fraction: 0.1, speed: 0.2, for_s: 6}
  - {at_s: 25, type: kill, role: replica, count: 1, for_s: 2}
  - {at_s: 28, type: kill, role: router, count: 1, for_s: 4}
  - {at_s: 34, type: pause, role: router, count: 1, for_s: 5}
  - {at_s: 40, type: kill, role: ledger, count: 1, for_s: 4, disk: empty}
  - {at_s: 48, type: pause, role: ledger, count: 1, for_s: 6}
  - {at_s: 56, type: kill, role: ledger_store, count: 1, for_s: 4, disk: old}
  - {at_s: 66, type: partition, targets: [aws-eu-west], for_s: 8}
  # Every member dies at once, and the former leader returns with an old disk.
  - {at_s: 78, type: kill, role: ledger_store, count: 1, for_s: 3, disk: old}
  - {at_s: 78, type: kill, role: ledger_store, count: all, for_s: 3}
