"""Leader election and the reconcile loop."""
