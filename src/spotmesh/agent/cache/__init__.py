"""A model of the engine's prefix cache."""
