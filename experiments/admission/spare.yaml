# A fixed fleet with 3% spare capacity and uneven origins. Run it with
#   --policy on-demand --set policy.extra_replicas=10000
# which holds the fleet at max_replicas, spread evenly over the regions: a quarter in each geography.
# 24,513 requests/s x 7.921 s = 194,175 streams = 500 replicas x 400 rated streams / 1.03.
# Choose scales at which 500 replicas and 400 streams stay whole numbers, since counts round up.
extends: ../../examples/global.yaml
name: admission-spare
duration_s: 120
service: {max_replicas: 500}
replica: {load_failure_rate: 0}
traffic:
  requests_per_s: [[0, 24513]]
  # The busiest geography changes from us-east to europe.
  origins:
    us-east: [[40, 0.45], [80, 0.20]]
    us-west: 0.25
    europe: [[40, 0.20], [80, 0.45]]
    asia: 0.10
