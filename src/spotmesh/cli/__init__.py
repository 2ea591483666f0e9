"""The spotmesh command."""
