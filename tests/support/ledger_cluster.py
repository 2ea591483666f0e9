"""Ledger processes and their store, behind proxies that add round trips and partitions.

Each server runs this module as its process.
"""

import asyncio
import contextlib
import os
import random
import secrets
import signal
import sqlite3
import subprocess
import sys
import threading
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from spotmesh.config.ledger import LedgerConfig, LedgerServerConfig, LedgerShardConfig
from spotmesh.config.security import SecurityConfig
from spotmesh.config.service import ReplicaConfig, ServiceConfig
from spotmesh.config.store import EtcdConfig, SqliteConfig
from spotmesh.ledger.server import serve_ledger
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.runtime.process import run_process
from spotmesh.sim.network.loop import EmulatedLoop
from spotmesh.sim.network.proxy import serve_proxies
from spotmesh.sim.network.topology import Endpoint, Partition, Route, Topology
from tests.support.etcd import reserve_address, stop_process
from tests.support.ledger_model import make_key
from tests.support.store_members import REPOSITORY_DIRECTORY, SupervisedCluster, wait_until

WORKER = Endpoint("router", "worker", "router")
PEER = Endpoint("ledger_store", "peer", "peer")


class RoundTrips(NamedTuple):
    worker_to_ledger_ms: float = 0
    ledger_to_store_ms: float = 0
    between_members_ms: float = 0


NO_DELAY = RoundTrips()


def create_security(directory):
    token_file = directory / "token"
    token_file.write_text(secrets.token_hex(16))
    return SecurityConfig(*[str(token_file)] * 3)


def create_shard_config(store, server_count, prefix="ledger"):
    names = [f"{prefix}-{index}" for index in range(server_count)]
    servers = {name: LedgerServerConfig(reserve_address(), reserve_address()) for name in names}
    return LedgerShardConfig(store, servers)


def create_service_config(ledger, security):
    """Return a configuration of which only `ledger` and `security` are meaningful."""
    return ServiceConfig(
        name="test",
        model="test",
        min_ready_replicas=0,
        max_replicas=1,
        replica=ReplicaConfig(1, 1, 1, 0, 1),
        regions={},
        security=security,
        control_store=SqliteConfig(f"{os.devnull}/unusable"),
        ledger=ledger,
        controllers={},
        routers={},
    )


async def claim_id(client, request_id):
    """Return the verdict and the token."""
    future = asyncio.Future()
    token = client.claim(make_key(request_id), future.set_result)
    return await future, token


async def commit_id(client, request_id, token):
    future = asyncio.Future()
    client.commit(make_key(request_id), token, future.set_result)
    return await future


async def complete_id(client, request_id):
    """Commit a new attempt without regard to its soft claim."""
    return await commit_id(client, request_id, client.claim(make_key(request_id), lambda _: None))


def is_write_locked(database):
    try:
        database.execute("BEGIN IMMEDIATE")
    except sqlite3.OperationalError:
        return True
    database.rollback()
    return False


class LedgerCluster:
    """One shard on SQLite, or on member_count supervised etcd members. Clients use `client_config`."""

    def __init__(
        self, directory, member_count=0, round_trips=NO_DELAY, retention_s=3600, server_count=3, use_tls=False
    ):
        self.directory, self.processes = Path(directory), {}
        self._routes, self._stack, self._retention_s = [], contextlib.AsyncExitStack(), retention_s
        self.etcd = SupervisedCluster(self.directory, member_count, use_tls=use_tls) if member_count else None
        self.security = self.etcd.security if self.etcd else create_security(self.directory)
        if self.etcd and round_trips.between_members_ms:
            self.etcd.config = self._route_peers(self.etcd.config)
        store = self.etcd.config if self.etcd else SqliteConfig(str(self.directory / "ledger.db"))
        self.shard = create_shard_config(store, server_count)
        self.names = list(self.shard.servers)
        self._stores = {name: self._route_store(name, store) for name in self.names}
        servers = {
            name: replace(server, address=self._add_route(WORKER, "ledger", name, server.address))
            for name, server in self.shard.servers.items()
        }
        self.client_config = LedgerConfig([replace(self.shard, servers=servers)])
        round_trips_s = {
            source: {destination: round_trip_ms / 1000}
            for source, destination, round_trip_ms in zip(
                ("router", "ledger", "peer"),
                ("ledger", "ledger_store", "ledger_store"),
                round_trips,
                strict=True,
            )
        }
        geographies = {region: region for region in ("router", "ledger", "ledger_store", "peer")}
        topology = Topology(
            listeners=[], geographies=geographies, round_trips_s=round_trips_s, has_partitions=True
        )
        self._proxy_loop = EmulatedLoop(topology, WORKER)

    async def __aenter__(self):
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(self._run_proxies())
            if self.etcd:
                await stack.enter_async_context(self.etcd)
            stack.callback(lambda: [self.kill_server(name) for name in list(self.processes)])
            for name in self.names:
                self.start_server(name)
            for name in self.names:
                await self.wait_for_state("standby", [name])
            self._stack = stack.pop_all()
        return self

    async def __aexit__(self, *_):
        await self._stack.aclose()

    def start_server(self, name):
        ledger = LedgerConfig([replace(self.shard, store=self._stores[name])], self._retention_s)
        arguments = msgspec.json.encode([create_service_config(ledger, self.security), name])
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [sys.executable, "-m", __name__, arguments], cwd=REPOSITORY_DIRECTORY, stderr=log_file
            )

    def kill_server(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    async def get_status(self, name):
        """Return the server's /status, or {} if it does not answer."""
        try:
            address = self.shard.servers[name].admin_address
            return msgspec.json.decode(await call_admin(address, self.security, "/status", timeout_s=1))
        except AdminError:
            return {}

    async def wait_for_state(self, state, names=None):
        """Return the name of a server that is in state."""

        async def find_server():
            for name in names or self.names:
                if (await self.get_status(name)).get("state") == state:
                    return name
            return None

        return await wait_until(find_server, timeout_s=240)

    @contextlib.asynccontextmanager
    async def inject_fault(self, fault):
        """Apply a fault to the active server or to etcd's leader, and undo it on exit.

        The fault is one of FAULTS or, on SQLite, pause-ledger-in-commit or kill-ledger-in-commit.
        """
        is_etcd = fault.endswith("etcd-leader")
        name = await (self.etcd.wait_until_ready() if is_etcd else self.wait_for_state("active"))
        if fault.endswith("-in-commit"):
            await self._pause_server(name, is_in_commit=True)
        elif fault == "pause-ledger":
            await self._pause_server(name, is_in_commit=False)
        if fault.startswith("kill-ledger"):
            self.kill_server(name)
            yield name
            self.start_server(name)
        elif fault.startswith("pause-ledger"):
            yield name
            self.processes[name].send_signal(signal.SIGCONT)
        elif fault == "kill-etcd-leader":
            self.etcd.kill_members(name)
            yield name
            self.etcd.start_members(name)
        elif fault == "pause-etcd-leader":
            self.etcd.signal_members(signal.SIGSTOP, name)
            yield name
            self.etcd.signal_members(signal.SIGCONT, name)
        else:
            partition = Partition(names=frozenset([name]), peer_role=PARTITIONS[fault])
            self._proxy_loop.call_soon_threadsafe(self._proxy_loop.set_partitions, [partition])
            yield name
            self._proxy_loop.call_soon_threadsafe(self._proxy_loop.set_partitions, [])

    async def _pause_server(self, name, is_in_commit):
        """On SQLite, is_in_commit selects whether the paused server holds the file's write lock."""
        process = self.processes[name]
        if self.etcd:
            stop_process(process)
            return
        database = sqlite3.connect(self.shard.store.database_file, timeout=0, isolation_level=None)
        with contextlib.closing(database):
            async with asyncio.timeout(60):
                while True:
                    stop_process(process)
                    if is_write_locked(database) == is_in_commit:
                        return
                    process.send_signal(signal.SIGCONT)
                    await asyncio.sleep(random.uniform(0, 0.005))

    def _add_route(self, source, role, name, target_address):
        route = Route(
            listen_address=reserve_address(),
            target_address=target_address,
            destination=Endpoint(role, name, role),
            source=source,
        )
        self._routes.append(route)
        return route.listen_address

    def _route_peers(self, store):
        members = {
            name: replace(
                member,
                peer_address=self._add_route(PEER, "ledger_store", name, member.peer_address),
                peer_listen_address=member.peer_address,
            )
            for name, member in store.members.items()
        }
        return replace(store, members=members)

    def _route_store(self, server_name, store):
        if not isinstance(store, EtcdConfig):
            return store
        source = Endpoint("ledger", server_name, "ledger")
        members = {
            name: replace(
                member, client_address=self._add_route(source, "ledger_store", name, member.client_address)
            )
            for name, member in store.members.items()
        }
        return replace(store, members=members)

    @contextlib.contextmanager
    def _run_proxies(self):
        loop = self._proxy_loop
        task = loop.create_task(serve_proxies(self._routes, None))
        thread = threading.Thread(target=lambda: loop.run_until_complete(asyncio.wait([task])), daemon=True)
        thread.start()
        try:
            yield
        finally:
            loop.call_soon_threadsafe(task.cancel)
            thread.join()
            loop.close()


PARTITIONS = {
    "isolate-ledger": None,
    "cut-ledger-from-routers": "router",
    "cut-ledger-from-store": "ledger_store",
}
FAULTS = ["kill-ledger", "pause-ledger", *PARTITIONS, "kill-etcd-leader", "pause-etcd-leader"]

if __name__ == "__main__":
    run_process(partial(serve_ledger, *msgspec.json.decode(sys.argv[1], type=tuple[ServiceConfig, str])))
