# Every controller dies while the replacements for a reclaim are loading, and stays down for over 60 s.
extends: ../../examples/small.yaml
name: crash-after-launch
duration_s: 90
traffic:
  requests_per_s: [[0, 20]]
events:
  - {at_s: 2, type: reclaim, targets: [aws], fraction: 1.0, over_s: 1, for_s: 80}
  - {at_s: 8, type: kill, role: controller, count: all, for_s: 70}
