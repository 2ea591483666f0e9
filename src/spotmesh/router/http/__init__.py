"""The HTTP/1.1 and TLS server."""
