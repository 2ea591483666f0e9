"""Fleet sizing and placement. No I/O."""
