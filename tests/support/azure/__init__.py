"""Azure on loopback. Requests are validated against Microsoft's SDKs; the behavior is assumed."""
