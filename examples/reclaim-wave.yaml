# The small world loses half of one cloud with notice, then a region without notice.
extends: small.yaml
name: reclaim-wave
duration_s: 90
events:
  - {at_s: 5, type: stockout, targets: [aws-us-east], for_s: 40}
  - {at_s: 10, type: reclaim, targets: [gcp], fraction: 0.5, over_s: 10, for_s: 50}
  - {at_s: 50, type: reclaim, targets: [azure-eu-west], fraction: 1.0, over_s: 2, for_s: 30, notice_s: 0}
