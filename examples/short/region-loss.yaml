# A region vanishes with its router, its replicas, a controller and members of both stores. Needs --store etcd.
extends: world.yaml
name: short-region-loss
seed: 18
duration_s: 60
traffic: {balancing: weighted}
events:
  - {at_s: 8, type: region_outage, targets: [gcp-us-east], for_s: 25}
