"""The supervisor, its worker processes and the sockets that they share."""
