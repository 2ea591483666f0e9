"""A read-only page that polls GET /status."""
