"""Runs a scenario as real processes, on one host or several, and injects and records its faults."""
