"""What the workers of one router share, so that each can serve the clients of a busy or stopped one."""

import array
import contextlib
import ctypes
import errno
import itertools
import multiprocessing
import os
import random
import re
import secrets
import socket
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from spotmesh.router.admission.worker_capacity import BUSY_LOAD
from spotmesh.runtime.sockets import list_listen_addresses

HEARTBEAT_TIMEOUT_S = 0.5
"""Five ticks. A connection that waits this long for a stopped worker can still meet its TTFT target."""
_TCP_LISTEN = "0A"


class _WorkerState(ctypes.Structure):
    _fields_ = (
        ("updated_at", ctypes.c_double),
        ("load", ctypes.c_double),
        ("weight", ctypes.c_double),
        ("stream_count", ctypes.c_int),
    )


def bind_socket(address: str) -> socket.socket:
    """Bind with SO_REUSEPORT, so that all workers, and a router's successor, share the port."""
    family, socket_address = list_listen_addresses(address)[0]
    bound = socket.socket(family, socket.SOCK_STREAM)
    try:
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        bound.bind(socket_address)
    except OSError:
        bound.close()
        raise
    return bound


@contextlib.contextmanager
def claim_address(address: str, service_id: str) -> Iterator[None]:
    """Raise OSError unless address is free, or is shared only with routers of the same service.

    SO_REUSEPORT admits any process of the user, so each router announces itself by an abstract socket's name.
    """
    with bind_socket(address) as bound:
        prefix = "spotmesh/{}:{}/".format(*bound.getsockname())
    with socket.socket(socket.AF_UNIX) as marker:
        marker.bind(f"\0{prefix}{service_id}/{secrets.token_hex(8)}")
        names = Path("/proc/net/unix").read_text(errors="replace")
        if set(re.findall(rf"@{re.escape(prefix)}(\w+)/", names)) - {service_id}:
            raise OSError(errno.EADDRINUSE, "another service's router has this address")
        yield


@dataclass
class Sibling:
    """One worker's sockets. Every worker holds them, but only this one polls them while it runs."""

    listening_socket: socket.socket
    handoff_reader: socket.socket
    handoff_writer: socket.socket

    def send_connection(self, descriptor: int) -> bool:
        """Return whether the sibling's queue took a copy of the descriptor."""
        rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [descriptor]))
        try:
            self.handoff_writer.sendmsg([b"c"], [rights], socket.MSG_DONTWAIT)
        except OSError:
            return False
        return True

    def receive_connections(self) -> Iterator[socket.socket]:
        with contextlib.suppress(BlockingIOError):
            while True:
                for descriptor in socket.recv_fds(self.handoff_reader, 1, 1)[1]:
                    yield socket.socket(self.listening_socket.family, socket.SOCK_STREAM, 0, descriptor)

    def stop_listening(self) -> None:
        """Leave the port until the next listen(). A close would not, while another process has the socket."""
        with contextlib.suppress(OSError):
            # On a socket that does not listen, the shutdown would persist, and accepted sockets inherit it.
            if self.listening_socket.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                self.listening_socket.shutdown(socket.SHUT_RD)


class SiblingGroup:
    """The supervisor creates it, and each worker inherits a copy."""

    def __init__(self, address: str, worker_count: int) -> None:
        self.siblings = [
            Sibling(bind_socket(address), *socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM))
            for _ in range(worker_count)
        ]
        self._states = multiprocessing.get_context("spawn").RawArray(_WorkerState, worker_count)

    def publish_state(self, index: int, load: float, weight: float) -> None:
        state = self._states[index]
        state.load, state.weight, state.updated_at = load, weight, time.monotonic()

    def exchange_stream_count(self, index: int, stream_count: int) -> float:
        """Publish one worker's open streams, and return the mean of all, which handoffs do not change."""
        self._states[index].stream_count = stream_count
        other_counts = [
            state.stream_count for each, state in self._get_running_states().items() if each != index
        ]
        return float(stream_count + sum(other_counts)) / len(self.siblings)

    def clear_state(self, index: int) -> None:
        self._states[index].updated_at = 0.0

    def choose_handoff_target(self, load: float) -> Sibling | None:
        """Return a running sibling with clearly less load, if `load` is that of a busy worker.

        A handoff costs a third of a request, so between equally busy workers it only adds to their load.
        """
        if load <= BUSY_LOAD:
            return None
        states = self._get_running_states()
        indexes = [index for index, state in states.items() if state.load < BUSY_LOAD * load]
        indexes = [index for index in indexes if states[index].load <= 1] or indexes
        return self.siblings[random.choice(indexes)] if indexes else None

    def list_stopped_siblings(self) -> list[Sibling]:
        states = self._get_running_states()
        return [sibling for index, sibling in enumerate(self.siblings) if index not in states]

    def get_weight(self) -> float:
        """Return the mean of the workers' weights, in which a stopped worker has 0."""
        return float(sum(state.weight for state in self._get_running_states().values()) / len(self.siblings))

    def has_foreign_listener(self) -> bool:
        """Return whether another copy of the router listens on the workers' address."""
        own_sockets = [sibling.listening_socket for sibling in self.siblings]
        if (first := own_sockets[0]).fileno() < 0:
            return False
        host, port = first.getsockname()[:2]
        words = array.array("I", socket.inet_pton(first.family, host.partition("%")[0]))
        address = "".join(f"{word:08X}" for word in words) + f":{port:04X}"
        own_inodes = {os.fstat(each.fileno()).st_ino for each in own_sockets}
        with open("/proc/net/tcp6" if first.family == socket.AF_INET6 else "/proc/net/tcp") as table:
            # Listening sockets come first, so the connections are never read.
            rows = itertools.takewhile(
                lambda row: row[3] == _TCP_LISTEN, map(str.split, itertools.islice(table, 1, None))
            )
            return any(row[1] == address and int(row[9]) not in own_inodes for row in rows)

    def close(self) -> None:
        for sibling in self.siblings:
            for shared_socket in vars(sibling).values():
                shared_socket.close()

    def _get_running_states(self) -> dict[int, _WorkerState]:
        oldest_time = time.monotonic() - HEARTBEAT_TIMEOUT_S
        return {index: state for index, state in enumerate(self._states) if state.updated_at > oldest_time}
