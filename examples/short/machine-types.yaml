# Three machine types and a reservation. One cloud reclaims half of its machines, a price triples,
# and demand doubles at an announced time.
extends: world.yaml
name: short-machine-types
seed: 18
duration_s: 80
service:
  schedule: [{at_s: 55, for_s: 25, replicas: 16}]
machine_types: {large: {capacity: 2}, slow: {capacity: 1, tokens_per_s: 15}}
regions:
  aws-us-east:
    reserved_capacity: 2
    spot_price_changes: [[20, 28]]
    zones: {a: {machine_types: {large: {spot_capacity: 3}}}}
  gcp-us-east:
    machine_types: {slow: {spot_price: 4}}
    zones: {a: {machine_types: {slow: {spot_capacity: 6}}}}
  azure-eu-west:
    machine_types: {large: {spot_price: 17}}
    zones: {b: {machine_types: {large: {spot_capacity: 3}}}}
traffic:
  requests_per_s: [[0, 36], [55, 36], [55, 72]]
events:
  - {at_s: 8, type: reclaim, targets: [gcp], fraction: 0.5, over_s: 4, for_s: 15}
