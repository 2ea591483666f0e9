"""The state machine of one admitted request."""
