# The base of the short fault scenarios: about 10 replicas in 4 regions, so that a run with etcd fits 2 cores.
extends: ../small.yaml
name: short-world
regions:
  gcp-eu-west: null
  azure-us-east: null
  azure-eu-west: {zones: {b: {spot_capacity: 4}}}
traffic:
  requests_per_s: [[0, 30]]
