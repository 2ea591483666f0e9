"""Process plumbing that every role uses: links, TLS, logs, signals and admin endpoints."""
