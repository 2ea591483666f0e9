"""Socket options and errors that all roles share."""

import contextlib
import errno
import os
import socket
from collections.abc import Iterator
from typing import Any

from spotmesh.config.base import ConfigError, split_address


@contextlib.contextmanager
def explain_listen_error(address: str) -> Iterator[None]:
    """Turn a failure to resolve or bind address into a ConfigError that names it."""
    try:
        yield
    except OSError as error:
        # asyncio puts the address into strerror. A resolver's codes are negative, and unknown to os.strerror.
        reason = os.strerror(error.errno) if error.errno and error.errno > 0 else error.strerror or error
        raise ConfigError(f"cannot listen on {address}: {reason}") from None


def list_listen_addresses(address: str) -> list[tuple[socket.AddressFamily, Any]]:
    """Resolve address to the socket addresses that this host has, or raise OSError if it has none.

    `localhost` also resolves to ::1 on a host without IPv6.
    """
    results = dict.fromkeys(socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM))
    addresses: list[tuple[socket.AddressFamily, Any]] = []
    errors = []
    for family, _, _, _, socket_address in results:
        try:
            with socket.socket(family) as probe:
                probe.bind((socket_address[0], 0, *socket_address[2:]))
        except OSError as error:
            if error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                raise
            errors.append(error)
        else:
            addresses.append((family, socket_address))
    if not addresses:
        raise errors[0]
    return addresses


def list_listen_hosts(address: str) -> list[str]:
    """Return the IP addresses of list_listen_addresses(), with their scopes."""
    return [
        socket.getnameinfo(socket_address, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0]
        for _, socket_address in list_listen_addresses(address)
    ]


def disable_pacing(tcp_socket: socket.socket) -> None:
    """Select Reno, which every Linux kernel allows, in case the host's default is BBR.

    Token traffic never fills a path. BBR would still arm a pacing timer for its sends, and hold the window at
    four segments for 200 ms of every 10 s (journal/measurements/full-scale.md).
    """
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
