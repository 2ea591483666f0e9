"""Real processes with mutual TLS, each against fakes of its peers at the size of a large service."""
