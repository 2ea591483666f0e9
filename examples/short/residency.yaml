# A third of the traffic must stay in Europe, and a European region loses 40% of its machines without a notice.
extends: ../small.yaml
name: short-residency
seed: 20
duration_s: 150
service: {max_replicas: 70}
replica: {load_time_s: 40, rated_streams: 16}
regions:
  aws-us-east: {zones: {a: {spot_capacity: 8}, b: {spot_capacity: 8}}}
  gcp-us-east: {zones: {a: {spot_capacity: 8}, b: {spot_capacity: 8}}}
  aws-eu-west: {zones: {a: {spot_capacity: 8}}}
  gcp-eu-west: {zones: {a: {spot_capacity: 8}}}
  azure-eu-west: {zones: {a: {spot_capacity: 8}}}
traffic:
  requests_per_s: [[0, 180]]
  origins: {america: 0.6, europe: 0.4}
  residency: {europe: 0.8334}
  resuming_share: 0.5
events:
  - {at_s: 60, type: reclaim, targets: [gcp-eu-west], fraction: 0.4, over_s: 5, for_s: 90, notice_s: 0}
