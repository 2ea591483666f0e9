"""The service configuration: one validated schema, with a module per section."""
