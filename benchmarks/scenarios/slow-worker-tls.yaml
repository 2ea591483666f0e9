# Two thirds of slow-worker.yaml's load, as the sizing rule for client TLS asks. The ramp spreads the handshakes.
extends: slow-worker.yaml
name: slow-worker-tls
traffic:
  requests_per_s: [[0, 50], [20, 750]]
