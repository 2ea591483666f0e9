"""The path of an answer from the engine to a router worker."""
