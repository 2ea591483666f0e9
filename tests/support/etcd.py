"""Stock etcd clusters on loopback, without supervisors."""

import collections
import contextlib
import json
import os
import random
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

from spotmesh.config.store import EtcdConfig, EtcdMemberConfig
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.launcher import bind_command_to_parent
from spotmesh.store.etcd import EtcdStore

RESERVED_PORTS = range(47000, 65536)
"""A server that asks for port 0 with SO_REUSEADDR gets a lower one. It may release that and bind it again."""
MAX_RESERVATION_COUNT = 400
_reserved_sockets = collections.deque()
_port_rng = random.SystemRandom()


def reserve_address():
    """Return a loopback address that no other socket gets during the next MAX_RESERVATION_COUNT calls.

    The reserving socket never listens, so a server that sets SO_REUSEADDR can bind the same port.
    """
    if len(_reserved_sockets) == MAX_RESERVATION_COUNT:
        _reserved_sockets.popleft().close()
    _reserved_sockets.append(reservation := socket.socket())
    for port in _port_rng.choices(RESERVED_PORTS, k=200):
        with contextlib.suppress(OSError):
            reservation.bind(("127.0.0.1", port))
            # Only after the bind, which would otherwise share the port of another reservation.
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return f"127.0.0.1:{port}"
    raise OSError(f"found no free port in {RESERVED_PORTS}")


def stop_process(process):
    """Return once all of its threads have stopped."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)


def create_etcd_config(directory, member_count):
    return EtcdConfig(
        members={
            f"member-{index}": EtcdMemberConfig(
                client_address=reserve_address(),
                peer_address=reserve_address(),
                supervisor_address=reserve_address(),
                admin_address=reserve_address(),
                data_directory=str(Path(directory) / f"member-{index}"),
            )
            for index in range(member_count)
        }
    )


class EtcdCluster:
    """`with EtcdCluster(tmp_path, 3) as cluster:` waits until every member serves and one leads."""

    def __init__(self, directory, member_count=1):
        self.directory = Path(directory)
        self.config = create_etcd_config(directory, member_count)
        self.names = list(self.config.members)
        self.processes = {}
        self.tls = create_authority(self.directory / "tls").issue_node_certificate("node", ["127.0.0.1"])
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.tls.ca_file)),
        )

    def __enter__(self):
        try:
            for name in self.names:
                self.start_member(name)
            for name in self.names:
                self._wait_for_status([name], lambda status: status.get("leader"))
            self.wait_for_leader()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_member(name)

    def open_store(self, names=None, burst_bytes=0):
        addresses = [self.config.members[name].client_address for name in names or self.names]
        return EtcdStore(addresses, self.tls, burst_bytes)

    def start_member(self, name, *flags):
        member = self.config.members[name]
        peers = ",".join(f"{key}=http://{value.peer_address}" for key, value in self.config.members.items())
        command = [
            self.config.executable,
            f"--name={name}",
            f"--data-dir={member.data_directory}",
            f"--listen-client-urls=https://{member.client_address}",
            f"--advertise-client-urls=https://{member.client_address}",
            f"--cert-file={self.tls.certificate_file}",
            f"--key-file={self.tls.key_file}",
            f"--listen-peer-urls=http://{member.peer_address}",
            f"--initial-advertise-peer-urls=http://{member.peer_address}",
            f"--initial-cluster={peers}",
            "--pre-vote=true",
            "--heartbeat-interval=50",
            "--election-timeout=650",
            "--max-request-bytes=8388608",
            "--grpc-keepalive-min-time=1s",
            *flags,
        ]
        self.directory.mkdir(parents=True, exist_ok=True)
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                bind_command_to_parent(command), stdout=log_file, stderr=log_file
            )

    def kill_member(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def pause_member(self, name):
        stop_process(self.processes[name])

    def resume_member(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def call_member(self, name, path, body, timeout_s=60):
        """Call etcd's JSON gateway."""
        url = f"https://{self.config.members[name].client_address}/v3/{path}"
        with self._opener.open(url, json.dumps(body).encode(), timeout=timeout_s) as response:
            return json.load(response)

    def wait_for_leader(self):
        """Return the leader's name."""
        return self._wait_for_status(
            self.processes, lambda status: status.get("leader") == status["header"]["member_id"]
        )

    def _wait_for_status(self, names, condition, timeout_s=60):
        """Return the first of names whose status satisfies condition."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            for name in names:
                try:
                    status = self.call_member(name, "maintenance/status", {}, timeout_s=2)
                except OSError:
                    continue
                if condition(status):
                    return name
            time.sleep(0.05)
        raise TimeoutError(f"no etcd leader within {timeout_s=}; the logs are in {self.directory}")
