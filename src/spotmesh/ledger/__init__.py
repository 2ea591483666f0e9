"""Grants each request ID at most one completion."""
