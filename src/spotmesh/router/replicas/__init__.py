"""A worker's links to agents, and the load and health that they report."""
