"""The choice of a replica for a stream."""
