# One cloud's engines hang for good, and its new machines never boot. The floor must move to the other clouds
# before one of them is reclaimed.
extends: floor.yaml
name: short-floor-health
seed: 17
duration_s: 80
service: {min_regions: 2}
events:
  - {at_s: 3, type: slow_replicas, targets: [gcp], fraction: 1.0, speed: 0, for_s: 77}
  - {at_s: 3, type: boot_failure, targets: [gcp], for_s: 77}
  - {at_s: 55, type: reclaim, targets: [azure], fraction: 1.0, over_s: 2, for_s: 25}
