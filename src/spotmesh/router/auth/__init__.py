"""The API keys file and its reloads."""
