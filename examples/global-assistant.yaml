# Answers with tool calls, stop strings and reasoning, cut by a short notice, a kill, a hang and a pause.
extends: global.yaml
name: global-assistant
duration_s: 400
traffic:
  kinds: {tools: 4, stop: 2, reasoning: 3, text: 1}
events:
  - {at_s: 30, type: reclaim, targets: [azure-quincy], fraction: 0.3, over_s: 10, for_s: 200, notice_s: 5}
  - {at_s: 120, type: reclaim, targets: [gcp-groningen], fraction: 0.2, over_s: 2, for_s: 200, notice_s: 0}
  - {at_s: 210, type: slow_replicas, targets: [aws-virginia], fraction: 0.1, speed: 0, for_s: 30}
  - {at_s: 300, type: pause, role: replica, count: 3, for_s: 15}
