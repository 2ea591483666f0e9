"""The offline simulator: the live policy and market rules, in simulated time."""
