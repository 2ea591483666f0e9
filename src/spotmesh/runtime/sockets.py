"""Socket options for connections that carry tokens."""

import socket


def disable_pacing(tcp_socket: socket.socket) -> None:
    """Select Reno, which every Linux kernel allows, in case the host's default is BBR.

    Token traffic never fills a path. BBR would still arm a pacing timer for its sends, and hold the window at
    four segments for 200 ms of every 10 s (journal/full-scale.md).
    """
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
