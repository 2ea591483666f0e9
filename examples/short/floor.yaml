# Night traffic, so the floor sets the fleet. One cloud is lost whole, and the floor holds. Later every market
# refuses while two clouds reclaim everything: status says degraded, and the fleet recovers by itself.
extends: world.yaml
name: short-floor
seed: 15
duration_s: 90
service:
  min_ready_replicas: 8
  min_regions: 3
traffic:
  requests_per_s: [[0, 10]]
events:
  - {at_s: 4, type: reclaim, targets: [azure], fraction: 1.0, over_s: 2, for_s: 50}
  - {at_s: 28, type: stockout, targets: [all], for_s: 27, on_demand: true}
  - {at_s: 30, type: reclaim, targets: [aws, gcp], fraction: 1.0, over_s: 4, for_s: 25}
