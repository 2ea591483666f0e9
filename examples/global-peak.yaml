# Peak traffic while three regions stock out, six waves each take 40% of a region, and controllers fail.
extends: global.yaml
name: global-peak
duration_s: 1500
events:
  - {at_s: 15, type: stockout, targets: [aws-oregon, gcp-virginia, azure-amsterdam], for_s: 700}
  - {at_s: 40, type: reclaim, targets: [azure-virginia], fraction: 0.4, over_s: 90, for_s: 600}
  - {at_s: 70, type: kill, role: controller, count: 1, for_s: 30, disk: empty}
  - {at_s: 280, type: reclaim, targets: [gcp-oregon], fraction: 0.25, over_s: 2, for_s: 300, notice_s: 0}
  - {at_s: 420, type: reclaim, targets: [aws-virginia], fraction: 0.4, over_s: 90, for_s: 400}
  - {at_s: 580, type: slow_replicas, targets: [azure-quincy], fraction: 0.05, speed: 0, for_s: 60}
  - {at_s: 660, type: reclaim, targets: [gcp-groningen], fraction: 0.4, over_s: 90, for_s: 400}
  - {at_s: 890, type: reclaim, targets: [azure-quincy], fraction: 0.4, over_s: 90, for_s: 400}
  - {at_s: 910, type: pause, role: controller, count: 1, for_s: 40}
  - {at_s: 1110, type: reclaim, targets: [gcp-virginia], fraction: 0.4, over_s: 90, for_s: 300}
  - {at_s: 1300, type: reclaim, targets: [aws-oregon], fraction: 0.4, over_s: 90, for_s: 180}
