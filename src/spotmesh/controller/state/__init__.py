"""Slot records, operator settings and other stored state."""
