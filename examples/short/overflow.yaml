# The fleet has little headroom, because an overflow endpoint stands in while a cloud's machines are replaced.
extends: world.yaml
name: short-overflow
seed: 19
duration_s: 40
overflow: {max_streams: 60, price_ratio: 2}
events:
  - {at_s: 8, type: reclaim, targets: [gcp], fraction: 1.0, over_s: 1, for_s: 20, notice_s: 0}
