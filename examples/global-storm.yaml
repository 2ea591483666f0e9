# Five overlapping waves in 7 minutes, while demand grows by a tenth. Compare settings with `spotmesh what-if`.
extends: global.yaml
name: global-storm
duration_s: 3600
traffic:
  requests_per_s: [[0, 20000], [1500, 20000], [2400, 22000]]
events:
  - {at_s: 1700, type: stockout, targets: [aws-oregon, gcp-tokyo], for_s: 600}
  - {at_s: 1800, type: reclaim, targets: [gcp-virginia], fraction: 0.7, over_s: 60, for_s: 600}
  - {at_s: 1890, type: reclaim, targets: [azure-virginia], fraction: 0.6, over_s: 30, for_s: 500}
  - {at_s: 1980, type: reclaim, targets: [aws], fraction: 0.2, over_s: 120, for_s: 400}
  - {at_s: 2060, type: reclaim, targets: [gcp-groningen], fraction: 0.5, over_s: 5, for_s: 300, notice_s: 0}
  - {at_s: 2200, type: reclaim, targets: [azure-quincy], fraction: 0.8, over_s: 45, for_s: 700}
