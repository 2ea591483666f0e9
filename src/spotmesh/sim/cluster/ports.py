"""Port ranges for a run."""

import socket
from contextlib import ExitStack

from spotmesh.config.base import ConfigError

LOOPBACK_HOST = "127.0.0.1"
BLOCK_SIZE = 64
LOCAL_PORTS = range(10240, 32768)
"""Below the ephemeral ports, which an outgoing connection could take while a killed process is down."""
MAX_HOST_PORT = 16383


class PortReservation:
    """Reserves loopback ports in blocks, against all other runs on this machine, until close().

    The lock of a block is a UDP socket bound to its first port, so the kernel releases it on any exit.
    """

    def __init__(self) -> None:
        self._locks = ExitStack()
        self._next_port = self._end_port = LOCAL_PORTS.start

    def allocate_ports(self, port_count: int) -> int:
        """Return the first of port_count consecutive ports."""
        while self._end_port - self._next_port < port_count:
            if self._end_port >= LOCAL_PORTS.stop:
                raise ConfigError(
                    f"no {port_count} consecutive ports from {LOCAL_PORTS.start} to {LOCAL_PORTS.stop - 1} "
                    "are free; stop other runs or lower --fleet-scale"
                )
            is_reserved = self._reserve_block(self._end_port)
            self._end_port += BLOCK_SIZE
            if not is_reserved:
                self._next_port = self._end_port
        self._next_port += port_count
        return self._next_port - port_count

    def close(self) -> None:
        self._locks.close()

    def _reserve_block(self, first_port: int) -> bool:
        lock = socket.socket(type=socket.SOCK_DGRAM)
        try:
            lock.bind((LOOPBACK_HOST, first_port))
            for port in range(first_port, first_port + BLOCK_SIZE):
                with socket.socket() as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    probe.bind((LOOPBACK_HOST, port))
        except OSError:
            lock.close()
            return False
        self._locks.enter_context(lock)
        return True


class PortSequence:
    """Numbers the ports of one host in a hosts file. All hosts compute the same numbers."""

    def __init__(self, host_name: str, first_port: int) -> None:
        self._host_name = host_name
        self._next_port = first_port

    def allocate_ports(self, port_count: int) -> int:
        self._next_port += port_count
        if self._next_port - 1 > MAX_HOST_PORT:
            raise ConfigError(
                f"host {self._host_name} needs ports above {MAX_HOST_PORT}; "
                "lower first_port or give the host fewer markets"
            )
        return self._next_port - port_count
