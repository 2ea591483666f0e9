"""What agents, routers and markets report to every controller."""
