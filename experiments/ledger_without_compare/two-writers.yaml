# Each region has a router and a ledger server. The partition leaves both servers their SQLite store, so each
# becomes the writer for its own router, and soft claims no longer stop duplicates.
name: two-writers
seed: 1
duration_s: 25
service: {ttft_target_s: 1.5, min_ready_replicas: 4, min_regions: 2, max_replicas: 12}
replica: {load_time_s: 3, rated_streams: 50, tokens_per_s: 30, first_token_s: 0.05, prefill_tokens_per_s: 1000000}
clouds:
  aws: &cloud
    notice_s: 5
    reclaim_spread_s: 1
    spot_price: 10
    on_demand_price: 30
    on_demand_capacity: 4
    api_calls_per_s: 10
    api_burst: 50
  gcp: *cloud
regions:
  aws-us: {cloud: aws, geography: america, zones: {a: {spot_capacity: 6}}}
  gcp-eu: {cloud: gcp, geography: europe, zones: {a: {spot_capacity: 6}}}
round_trip_ms: {america: {europe: 20}}
traffic:
  requests_per_s: [[0, 40]]
  origins: {america: 1, europe: 1}
  mean_output_tokens: 20
  duplicate_share: 0.5
  max_retries: 2
events:
  - {at_s: 3, type: partition, targets: [gcp-eu], for_s: 40}
