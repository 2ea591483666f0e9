# The first 600 s of global-peak.yaml, for four times its fleet with a twentieth of the load on each replica.
# That tests link counts and the control plane on 404 cores. hosts/four-times.yaml has the options.
extends: global-peak.yaml
name: global-four-times
duration_s: 600
events:
  - {at_s: 15, type: stockout, targets: [aws-oregon, gcp-virginia, azure-amsterdam], for_s: 700}
  - {at_s: 40, type: reclaim, targets: [azure-virginia], fraction: 0.4, over_s: 90, for_s: 600}
  - {at_s: 70, type: kill, role: controller, count: 1, for_s: 30, disk: empty}
  - {at_s: 280, type: reclaim, targets: [gcp-oregon], fraction: 0.25, over_s: 2, for_s: 300, notice_s: 0}
  - {at_s: 420, type: reclaim, targets: [aws-virginia], fraction: 0.4, over_s: 90, for_s: 400}
