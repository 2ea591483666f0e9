# 130% of the fleet's prefill rate. One prompt in five takes 0.1 to 1.6 s of a replica's prefill.
extends: reduced.yaml
name: admission-large-prompts
duration_s: 40
replica: {prefill_tokens_per_s: 40000}
traffic:
  requests_per_s: [[0, 94]]
  lengths: large-prompts.csv
  mean_output_tokens: 28
  blind_retry_share: 0.8
