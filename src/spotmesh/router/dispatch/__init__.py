"""One worker's request path: endpoints, open streams, resumption and the link subset."""
