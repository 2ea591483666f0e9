# Flex requests fill the spare capacity, and give way when two clouds reclaim machines.
# Hold the headroom with --set policy.min_headroom_share=0.35.
extends: global.yaml
name: global-flex
duration_s: 800
traffic:
  flex_requests_per_s: [[0, 9000]]
events:
  - {at_s: 60, type: reclaim, targets: [gcp], fraction: 0.3, over_s: 30, for_s: 300}
  - {at_s: 200, type: reclaim, targets: [azure-virginia], fraction: 0.7, over_s: 5, for_s: 300, notice_s: 0}
