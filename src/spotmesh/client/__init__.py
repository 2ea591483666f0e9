"""Clients whose responses survive the loss of a router. They need none of the server's dependencies."""
