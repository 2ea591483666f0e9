"""Admission control for one replica."""
