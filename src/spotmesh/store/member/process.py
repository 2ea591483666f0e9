"""The etcd child process and its command line."""

import asyncio
import logging
import os
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Collection, Sequence

from spotmesh.config.base import ConfigError
from spotmesh.config.store import EtcdConfig
from spotmesh.runtime.certificates import STORE_ACCESS_NAME
from spotmesh.runtime.launcher import bind_command_to_parent
from spotmesh.runtime.log_output import open_child_output
from spotmesh.runtime.signals import defer_reload_signal
from spotmesh.runtime.sockets import explain_listen_error, list_listen_addresses
from spotmesh.runtime.tasks import restart_on_error, start_logged_task
from spotmesh.store.base import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS
from spotmesh.store.member.certificate_copies import CertificateCopies
from spotmesh.store.member.peer_sockets import PeerSockets

logger = logging.getLogger(__name__)

SOCKET_SCAN_INTERVAL_S = 0.5
HEARTBEAT_INTERVAL_MS = 50
SNAPSHOT_ENTRY_COUNT = 100
"""etcd keeps this many log entries, plus 5,000, in memory; its default is 100,000. Until the first snapshot a
learner replays the whole log, which is slow over a WAN (journal/decisions/member-supervisor.md)."""

FREELIST_FLAG_BY_SERIES = {
    "3.4": "experimental-backend-bbolt-freelist-type",
    "3.5": "backend-bbolt-freelist-type",
}
"""The supported series. The supervisor edits etcd's write-ahead log, so it does not run an untested one."""


def get_url(address: str) -> str:
    return f"https://{address}"


def _resolve_listen_address(address: str) -> str:
    """etcd binds only to IP addresses. Raises ConfigError unless this process can bind the address."""
    with explain_listen_error(address):
        family, socket_address = list_listen_addresses(address)[0]
        socket.create_server(socket_address, family=family).close()
    host, port = map(str, socket_address[:2])
    return f"[{host}]:{port}" if family == socket.AF_INET6 else f"{host}:{port}"


def read_etcd_series(executable: str) -> str:
    """Return the executable's major and minor version. Raises ConfigError unless it is supported."""
    try:
        output = subprocess.run([executable, "--version"], env={}, capture_output=True, check=False).stdout
    except OSError as error:
        raise ConfigError(f"cannot run the etcd executable {executable}: {error.strerror}") from None
    match = re.search(rb"etcd Version: (\d+\.\d+)", output)
    series = match[1].decode() if match else "unknown"
    if series not in FREELIST_FLAG_BY_SERIES:
        supported = " and ".join(FREELIST_FLAG_BY_SERIES)
        raise ConfigError(f"{executable} has etcd version {series}; the supported versions are {supported}")
    return series


def build_command(config: EtcdConfig, name: str, copies: CertificateCopies) -> list[str]:
    executable = shutil.which(config.executable)
    if executable is None:
        raise ConfigError(f"the etcd executable {config.executable!r} was not found; install etcd 3.5")
    member = config.members[name]
    client_listen_address = _resolve_listen_address(member.client_listen_address or member.client_address)
    peer_listen_address = _resolve_listen_address(member.peer_listen_address or member.peer_address)
    flags: dict[str, object] = {
        "name": name,
        "listen-client-urls": get_url(client_listen_address),
        "advertise-client-urls": get_url(member.client_address),
        "listen-peer-urls": get_url(peer_listen_address),
        "initial-advertise-peer-urls": get_url(member.peer_address),
        # Without the prepared log, etcd then fails instead of creating a cluster.
        "initial-cluster-state": "existing",
        "pre-vote": "true",
        "heartbeat-interval": HEARTBEAT_INTERVAL_MS,
        "election-timeout": round(config.election_timeout_s * 1000),
        # The check refuses changes until all peers have been connected for 5 s. Removing a stopped voter
        # and promoting a running learner cannot cost the quorum.
        "strict-reconfig-check": "false",
        "quota-backend-bytes": config.quota_bytes,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": f"{config.history_retention_s}s",
        "snapshot-count": SNAPSHOT_ENTRY_COUNT,
        "max-wals": 2,
        "max-snapshots": 2,
        FREELIST_FLAG_BY_SERIES[read_etcd_series(executable)]: "map",
        "max-txn-ops": MAX_TRANSACTION_OPERATIONS,
        "max-request-bytes": 2 * MAX_TRANSACTION_BYTES,
        "grpc-keepalive-min-time": "1s",
        "grpc-keepalive-interval": "30s",
        "enable-grpc-gateway": "false",
        "logger": "zap",
        "log-outputs": "stderr",
        "log-level": "error",
        "client-cert-allowed-hostname": STORE_ACCESS_NAME,
        "peer-cert-allowed-hostname": STORE_ACCESS_NAME,
        # Behind NAT a peer's source address is not in its certificate; STORE_ACCESS_NAME identifies it.
        "experimental-peer-skip-client-san-verification": "true",
    }
    for prefix in ("", "peer-"):
        flags[f"{prefix}cert-file"] = copies.key_pair.path
        flags[f"{prefix}key-file"] = copies.key_pair.path
        flags[f"{prefix}trusted-ca-file"] = copies.authorities.path
        flags[f"{prefix}client-cert-auth"] = "true"
    return [executable, *(f"--{flag}={value}" for flag, value in flags.items())]


class EtcdProcess:
    """Create it on the main thread: the kernel kills etcd when the creating thread exits."""

    def __init__(
        self,
        command: Sequence[str],
        lock_descriptor: int,
        peer_ports: Collection[int],
        file_descriptors: Collection[int] = (),
    ) -> None:
        # ETCD_* variables would override the supervisor's decisions, and etcd's peer client obeys proxies.
        environment = {
            key: value
            for key, value in os.environ.items()
            if not key.startswith("ETCD_") and not key.lower().endswith("_proxy")
        }
        with open_child_output() as output_descriptor, defer_reload_signal():
            self._process = subprocess.Popen(
                bind_command_to_parent(command, ignored_signals=[signal.SIGHUP]),
                stdin=subprocess.DEVNULL,
                stdout=output_descriptor,
                stderr=output_descriptor,
                env=environment,
                pass_fds=[lock_descriptor, *file_descriptors],
            )
        self._socket_task = start_logged_task(restart_on_error(self._maintain_sockets, peer_ports))

    async def _maintain_sockets(self, peer_ports: Collection[int]) -> None:
        sockets = PeerSockets(self._process.pid, peer_ports)
        try:
            while self.get_exit_code() is None:
                sockets.set_timeouts()
                await asyncio.sleep(SOCKET_SCAN_INTERVAL_S)
        except OSError as error:
            if self.get_exit_code() is None:
                logger.warning("etcd's peer connections will recover slowly from partitions: %s", error)

    def get_exit_code(self) -> int | None:
        return self._process.poll()

    async def stop(self, grace_period_s: float) -> None:
        """During the grace period a leader transfers its leadership."""
        self._socket_task.cancel()
        try:
            if grace_period_s:
                self._process.terminate()
                await asyncio.to_thread(self._process.wait, grace_period_s)
        except subprocess.TimeoutExpired:
            pass
        finally:
            self._process.kill()
        await asyncio.to_thread(self._process.wait)
