"""Socket options and errors that all roles share."""

import contextlib
import os
import socket
from collections.abc import Iterator

from spotmesh.config.base import ConfigError


@contextlib.contextmanager
def explain_listen_error(address: str) -> Iterator[None]:
    """Turn a failure to resolve or bind address into a ConfigError that names it."""
    try:
        yield
    except OSError as error:
        # asyncio puts the address into strerror. A resolver's codes are negative, and unknown to os.strerror.
        reason = os.strerror(error.errno) if error.errno and error.errno > 0 else error.strerror or error
        raise ConfigError(f"cannot listen on {address}: {reason}") from None


def disable_pacing(tcp_socket: socket.socket) -> None:
    """Select Reno, which every Linux kernel allows, in case the host's default is BBR.

    Token traffic never fills a path. BBR would still arm a pacing timer for its sends, and hold the window at
    four segments for 200 ms of every 10 s (journal/measurements/full-scale.md).
    """
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
