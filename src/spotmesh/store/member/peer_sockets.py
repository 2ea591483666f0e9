"""Gives etcd's peer connections the timeout that etcd 3.5 fails to apply.

Without it they survive a partition in TCP's exponential backoff, and stay silent for about as long again
after it has healed. etcd has no flag for this, so the supervisor sets the options on its child's sockets.
"""

import contextlib
import ctypes
import errno
import os
import socket
from collections.abc import Collection
from pathlib import Path

PEER_TIMEOUT_S = 6

_PIDFD_OPEN, _PIDFD_GETFD = 434, 438
"""The system calls' numbers, since Linux 5.6. Some builds of Python lack os.pidfd_open."""
_LIBC = ctypes.CDLL(None, use_errno=True)


def _call_system(number: int, *arguments: int) -> int:
    if (result := int(_LIBC.syscall(number, *arguments))) < 0:
        code = ctypes.get_errno()
        raise OSError(code, f"pidfd system call {number}: {os.strerror(code)}")
    return result


class PeerSockets:
    def __init__(self, pid: int, ports: Collection[int]) -> None:
        """Covers the sockets of the child process pid that have one of ports at either end."""
        self._pid = pid
        self._ports = ports
        self._known_targets: set[str] = set()

    def set_timeouts(self) -> None:
        """Configure the sockets opened since the last call. Raises OSError if the system forbids that."""
        descriptors = {}
        for path in Path(f"/proc/{self._pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                descriptors[os.readlink(path)] = int(path.name)
        for target in descriptors.keys() - self._known_targets:
            if target.startswith("socket:"):
                self._configure_socket(descriptors[target])
        self._known_targets = set(descriptors)

    def _configure_socket(self, child_descriptor: int) -> None:
        process_descriptor = _call_system(_PIDFD_OPEN, self._pid, 0)
        try:
            descriptor = _call_system(_PIDFD_GETFD, process_descriptor, child_descriptor, 0)
        except OSError as error:
            if error.errno != errno.EBADF:
                raise
            return
        finally:
            os.close(process_descriptor)
        try:
            connection = socket.socket(fileno=descriptor)
        except OSError:  # The child has reused the number for a file.
            os.close(descriptor)
            return
        with connection:
            if self._has_peer_port(connection):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, PEER_TIMEOUT_S * 1000)
                # A stream's reader sends nothing, so only probes can time out.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                    connection.setsockopt(socket.IPPROTO_TCP, option, PEER_TIMEOUT_S // 3)

    def _has_peer_port(self, connection: socket.socket) -> bool:
        if connection.proto != socket.IPPROTO_TCP:
            return False
        if connection.getsockname()[1] in self._ports:
            return True
        try:
            return connection.getpeername()[1] in self._ports
        except OSError:  # It listens, or is still connecting; etcd dials only its peers.
            return not connection.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
