# A fixed fleet whose demand is 1% above its rated streams. Run it with
#   --fleet-scale 0.5 --stream-scale 0.05 --policy on-demand --set policy.extra_replicas=10000
# and compare bad_per_million with capacity_shortfall_per_million. For 5%, use 26,512 requests/s.
extends: ../../examples/global.yaml
name: admission-shallow
duration_s: 80
service: {max_replicas: 500}
replica: {load_failure_rate: 0}
traffic: {requests_per_s: [[0, 25502]]}
