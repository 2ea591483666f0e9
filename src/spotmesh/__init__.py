"""A controller and request router that serves LLMs on spot machines."""
