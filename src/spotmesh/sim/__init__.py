"""The simulated world: scenarios, markets, engines, traffic, faults and scoring."""
