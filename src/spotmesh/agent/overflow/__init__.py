"""An agent in front of a hosted endpoint instead of a machine of the fleet."""
