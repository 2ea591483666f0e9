"""The real controller on a fake store, fake markets and fake agents, in simulated time."""
