# The same prompts, with 40% of the clients in asia and every replica 160 or 230 ms from there.
extends: large-prompts.yaml
name: admission-large-prompts-far
service: {min_regions: 2}
regions:
  gcp-tokyo: {on_demand_capacity: 0, zones: {a: {spot_capacity: 0}, b: {spot_capacity: 0}}}
  azure-quincy: null
traffic:
  origins: {us-east: 0.3, us-west: null, europe: 0.3, asia: 0.4}
round_trip_ms: {us-east: {us-west: null}, us-west: null}
