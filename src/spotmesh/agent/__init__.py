"""The only entrance to a replica: bounds its engine and reports its state."""
