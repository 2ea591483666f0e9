"""Demand estimation from the routers' reports."""
