"""Launches, terminations and the adoption of orphans."""
