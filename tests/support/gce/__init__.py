"""A fake of Compute Engine and of the other Google APIs that the provider calls."""
