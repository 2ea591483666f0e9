# 3% spare on 4,800 rated streams. A third of the tokens at a third of the rate saves CPU time.
# Add --set 'routers.*.max_flush_interval_s=0.1', because 100 ms between tokens counts toward the longest gap.
extends: reduced.yaml
name: admission-reduced-spare
replica: {tokens_per_s: 10}
traffic: {requests_per_s: [[0, 588.3]], mean_output_tokens: 78}
