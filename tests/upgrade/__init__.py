"""Upgrades from the previous release: a rehearsal under traffic, and the data that it stored."""
