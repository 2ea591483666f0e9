# Routers die and freeze, once together with a replica, while resuming clients read long answers.
extends: world.yaml
name: short-router-faults
seed: 19
duration_s: 50
traffic:
  requests_per_s: [[0, 15]]
  mean_output_tokens: 120
  kinds: {text: 1, stop: 1, tools: 1, reasoning: 1}
  answer_limit: 4000
  duplicate_share: 0.03
  balancing: weighted
  resuming_share: 1
events:
  - {at_s: 8, type: kill, role: router, count: 1, for_s: 5}
  - {at_s: 18, type: pause, role: router, count: 1, for_s: 6}
  - {at_s: 28, type: kill, role: router, count: 2, for_s: 4}
  - {at_s: 40, type: kill, role: router, count: 1, for_s: 4}
  - {at_s: 40, type: kill, role: replica, count: 2, for_s: 2}
