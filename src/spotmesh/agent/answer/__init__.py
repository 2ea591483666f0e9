"""One answer from request to completion marker, for every engine. Performs no I/O."""
