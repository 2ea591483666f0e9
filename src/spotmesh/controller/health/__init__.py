"""Which replicas count as capacity, and which may be retired."""
