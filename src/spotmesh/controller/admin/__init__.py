"""The operator endpoints, their client and the metrics."""
