"""Finds the process at the other end of a local TCP connection. Linux only.

psutil and /proc/net/tcp list every socket of the machine, which takes too long under load
(journal/decisions/network-emulation.md). sock_diag(7) looks up one.
"""

import contextlib
import os
import socket
import struct

SocketAddress = tuple[str, int]

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
ALL_STATES = NO_COOKIE = 0xFFFFFFFF

_HEADER = struct.Struct("=IHHII")
"""nlmsghdr: length, type, flags, sequence number, port ID."""
_REQUEST = struct.Struct("=BBxxIHH16s16sIII")
"""inet_diag_req_v2: family, protocol, states, two ports, two addresses, interface, cookie."""
_REPLY = struct.Struct("=68xI")
"""The inode of inet_diag_msg."""


def find_socket_inode(local_address: SocketAddress, remote_address: SocketAddress) -> int | None:
    """Return None if no process of this machine has this IPv4 connection open."""
    request = _REQUEST.pack(
        socket.AF_INET,
        socket.IPPROTO_TCP,
        ALL_STATES,
        socket.htons(local_address[1]),
        socket.htons(remote_address[1]),
        socket.inet_aton(local_address[0]),
        socket.inet_aton(remote_address[0]),
        0,
        NO_COOKIE,
        NO_COOKIE,
    )
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(
            _HEADER.pack(_HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request
        )
        reply = netlink.recv(4096)
    if _HEADER.unpack_from(reply)[1] != SOCK_DIAG_BY_FAMILY:
        return None
    return _REPLY.unpack_from(reply, _HEADER.size)[0] or None


def has_socket(pid: int, inode: int) -> bool:
    with contextlib.suppress(FileNotFoundError, PermissionError, ProcessLookupError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(f"/proc/{pid}/fd/{descriptor}") == f"socket:[{inode}]":
                    return True
    return False
