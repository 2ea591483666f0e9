"""Counters, request logs and metrics, and the messages that carry them."""
