# 130% of the fleet's prefill rate, with few streams. Copy the code trace of the Azure LLM inference data set
# (2023; a mean of 2,048 prompt tokens) to code.csv, in the format that docs/reference/scenarios.md gives for `lengths`.
extends: reduced.yaml
name: admission-prefill
duration_s: 40
replica: {prefill_tokens_per_s: 40000}
traffic: {requests_per_s: [[0, 305]], lengths: code.csv, mean_output_tokens: 28, blind_retry_share: 0.8}
