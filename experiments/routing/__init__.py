"""Measures routing by conversation, idea by idea and against a peer (journal/decisions/routing.md)."""
