"""Measures routing by conversation, each idea by itself and against a peer. See
journal/decisions/routing.md."""
