# Most of two clouds is reclaimed while no market sells, and most clients retry blindly.
# The excess is refused quickly, no survivor crashes, and the fleet recovers once markets sell again.
extends: world.yaml
name: short-overload
seed: 12
duration_s: 75
traffic:
  blind_retry_share: 0.8
  max_retries: 4
events:
  - {at_s: 8, type: stockout, targets: [all], for_s: 32, on_demand: true}
  - {at_s: 10, type: reclaim, targets: [gcp, azure], fraction: 0.8, over_s: 5, for_s: 50}
