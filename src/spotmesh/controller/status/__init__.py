"""The service status that operators see."""
