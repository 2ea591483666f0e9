"""Real ledger servers, router clients and operator commands in virtual time, on stores that can be lost.

Only the stores, the links and the admin calls are simulated. A restore keeps the files' creation times, as a
disk snapshot does, so that no server recognizes a copy.
"""

import asyncio
import contextlib
import functools
import io
import logging
import random
import tempfile
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import typer
from aiohttp import web

from spotmesh.config.base import ConfigError
from spotmesh.config.ledger import LedgerConfig, LedgerServerConfig, LedgerShardConfig
from spotmesh.config.router import RouterConfig
from spotmesh.config.store import EtcdConfig, SqliteConfig
from spotmesh.ledger.client import LedgerClient
from spotmesh.ledger.clocks import Clock
from spotmesh.ledger.format import IMPORT_KEY
from spotmesh.ledger.importer import Importer
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.server import serve_ledger
from spotmesh.router.dispatch.checkpoint_backups import CheckpointBackups
from spotmesh.runtime.admin import AdminError
from spotmesh.runtime.link import prepare_link
from spotmesh.store.base import Put, StoreUnavailableError
from tests.ledger.simulated_links import CREDENTIALS, DelayedTransport
from tests.support.control_plane.loop import CURRENT_PROCESS, Process, SimulatedLoop
from tests.support.ledger_cluster import create_service_config
from tests.support.ledger_model import START_WALL_S, MemoryStore, run_now

MAX_SHARD_COUNT = 4
STORE_DELAY_S = 0.002
STORE_TIMEOUT_S = 1.0
ROUTER_NAME = "router"


class SimulatedStore(MemoryStore):
    def __init__(self, has_generations):
        super().__init__()
        self.generation = 1 if has_generations else None
        self.is_down = False
        self.backup = {}
        self.allowed_processes = None
        """If set, all others are cut off."""
        self.clients = set()
        """Those that are open."""

    def replace_values(self, values):
        self.values = dict(values)
        self.restart()

    def restart(self):
        self.generation = self.generation and self.generation + 1


class SimulatedProcess(Process):
    def __init__(self, max_commit_count=None):
        super().__init__()
        self.task = None
        self.is_killed = False
        self.links = []
        self.max_commit_count = max_commit_count
        """The process is killed after that many store transactions."""

    def kill(self):
        self.is_killed = True
        self.task.cancel()
        for link in self.links:
            link.close()


class StoreClient:
    def __init__(self, service, store):
        self._service, self._store, self._process = service, store, CURRENT_PROCESS.get()
        self.generation = None
        store.clients.add(self)

    async def read_range(self, *arguments):
        await self._wait_for_store()
        return run_now(self._store.read_range(*arguments))

    async def commit(self, compares, writes):
        puts = [write for write in writes if isinstance(write, Put)]
        if any(put.key == IMPORT_KEY and msgspec.json.decode(put.value)["is_finished"] for put in puts):
            await self._service.can_finish_imports.wait()
        await self._wait_for_store()
        revision = run_now(self._store.commit(compares, writes))
        for put in puts:
            if put.lease_id:
                self._service.loop.call_later(put.lease_id, self._store.values.pop, put.key, None)
        if self._process.max_commit_count:
            self._process.max_commit_count -= 1
            if not self._process.max_commit_count:
                self._process.kill()
        return revision

    async def grant_lease(self, ttl_s):
        return int(ttl_s)

    async def watch_range(self, *_):
        await asyncio.Future()
        yield

    async def close(self):
        self._store.clients.discard(self)

    async def _wait_for_store(self):
        await asyncio.sleep(STORE_DELAY_S)
        is_cut_off = self._process not in (self._store.allowed_processes or [self._process])
        if self._store.is_down or is_cut_off or self._process.is_killed:
            await asyncio.sleep(0 if self._process.is_killed else STORE_TIMEOUT_S)
            raise StoreUnavailableError("down")
        self.generation = self._store.generation


class AgentLink:
    """A worker's link to the agent that keeps backups."""

    deferred_messages = ()

    def __init__(self, backups):
        self._backups = backups
        self.checkpoint_backups = list(backups.values())

    def send(self, backup):
        key = (backup.shard_index, backup.shard_count)
        self._backups[key] = max(self._backups.get(key, backup), backup, key=lambda item: item.checkpoint)

    def send_together(self, backups):
        for backup in backups:
            self.send(backup)


class SimulatedService:
    def __init__(self, loop, directory, store_kind, server_count, retention_s):
        self.loop, self._directory = loop, directory
        self._store_kind, self._server_count, self.retention_s = store_kind, server_count, retention_s
        self.stores = [SimulatedStore(store_kind == "etcd") for _ in range(MAX_SHARD_COUNT)]
        self.control_store = SimulatedStore(has_generations=True)
        self.can_finish_imports = asyncio.Event()
        self.can_finish_imports.set()
        self.agent_backups = {}
        self.shard_count = 1
        """The length of ledger.shards in the file. A process reads it at its start."""
        self.worker_count = 1
        self.servers = {}
        """By name, the process."""
        self.router = None
        self._listeners, self._admin_servers, self._processes = {}, {}, []
        self._store_configs = [
            EtcdConfig({}, quota_bytes=index + 1) if store_kind == "etcd" else SqliteConfig(str(index))
            for index in range(MAX_SHARD_COUNT)
        ]

    def list_server_names(self, shard_index):
        return [f"{shard_index}-{rank}" for rank in range(self._server_count)]

    def read_config(self):
        shards = [
            LedgerShardConfig(
                self._store_configs[index],
                {name: LedgerServerConfig(name, name) for name in self.list_server_names(index)},
            )
            for index in range(self.shard_count)
        ]
        router = RouterConfig(
            region="east", address="a:1", admin_address="a:2", worker_count=self.worker_count
        )
        config = create_service_config(LedgerConfig(shards, self.retention_s), None)
        return msgspec.structs.replace(config, control_store=EtcdConfig({}), routers={ROUTER_NAME: router})

    def run_for(self, duration_s):
        """Raise the exception of any process that has crashed."""
        self.loop.run_for(duration_s)
        for process in [item for item in self._processes if item.task.done()]:
            self._processes.remove(process)
            with contextlib.suppress(asyncio.CancelledError, ConfigError, typer.Exit):
                process.task.result()

    def start_process(self, coroutine, max_commit_count=None):
        process = SimulatedProcess(max_commit_count)
        process.task = self.loop.create_task(coroutine, context=process.context)
        self._processes.append(process)
        return process

    def start_servers(self):
        """Start each listed server that does not run."""
        for index in range(self.shard_count):
            for name in self.list_server_names(index):
                if name not in self.servers or self.servers[name].task.done():
                    self.start_server(name)

    def start_server(self, name):
        self.servers[name] = self.start_process(serve_ledger(self.read_config(), name, self.open_store))

    def stop_servers(self, names):
        for name in [name for name in names if name in self.servers]:
            self.servers.pop(name).kill()
        self.run_for(0.02)

    def erase_shared_memory(self):
        for path in self._directory.iterdir():
            path.unlink()

    def start_router(self, name=ROUTER_NAME, unreachable_names=(), agent_delay_s=0.1):
        """Return the process, with its LedgerClient as `client`."""
        client = LedgerClient(self.read_config().ledger, CREDENTIALS, name)
        process = self.start_process(self._run_router(client, agent_delay_s))
        process.client, process.unreachable_names = client, unreachable_names
        return process

    def run_command(self, command, *arguments, max_commit_count=None, **options):
        """Return whether the command has succeeded, and its output."""
        output = io.StringIO()
        with contextlib.redirect_stdout(output), contextlib.redirect_stderr(output):
            task = self.start_process(
                command(self.read_config(), *arguments, **options), max_commit_count
            ).task
            while not task.done():
                self.run_for(0.05)
        is_success = not task.cancelled() and task.exception() is None
        return is_success, output.getvalue() + ("" if task.cancelled() else str(task.exception() or ""))

    def get_status(self, name):
        """Return the server's /status, or its error if it has exited."""
        if (task := self.servers[name].task).done():
            return {"state": "exited", "reason": str(task.exception())}
        return msgspec.json.decode(run_now(self.call_admin(name, None, "/status")))

    def open_store(self, config, *_):
        is_shard = config in self._store_configs
        return StoreClient(
            self, self.stores[self._store_configs.index(config)] if is_shard else self.control_store
        )

    async def call_admin(self, address, _security, path, **_):
        if address not in self._admin_servers:
            raise AdminError("unreachable")
        _, name, *argument = path.split("/")
        route = next(item for item in self._admin_servers[address] if item.path.split("/")[1] == name)
        try:
            return (await route.handler(SimpleNamespace(match_info={"shard_count": "".join(argument)}))).body
        except web.HTTPException as error:
            raise AdminError(error.text, error.status) from None

    @contextlib.asynccontextmanager
    async def serve_admin(self, address, _security, *, routes, **_):
        self._admin_servers[address] = routes
        try:
            yield
        finally:
            del self._admin_servers[address]

    async def accept_links(self, address, _credentials, create_link):
        self._listeners[address] = (CURRENT_PROCESS.get(), create_link)
        return SimpleNamespace(close=lambda: self._listeners.pop(address))

    async def maintain_link(self, address, _credentials, create_link, retry_interval_s):
        process = CURRENT_PROCESS.get()
        while address not in process.unreachable_names:
            if address in self._listeners:
                server, create_session = self._listeners[address]
                link = prepare_link(create_link(), CREDENTIALS, is_dialer=True)
                session = prepare_link(create_session(), CREDENTIALS, is_dialer=False)
                server.context.run(
                    session.connection_made, DelayedTransport(self.loop, link, process.context)
                )
                link.connection_made(DelayedTransport(self.loop, session, server.context))
                process.links.append(link)
                await link.closed.wait()
            await asyncio.sleep(retry_interval_s)

    async def _run_router(self, client, agent_delay_s):
        links = []
        backups = CheckpointBackups(client, links, "test", ["admin token"], self.loop.time)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(client.run())
            await asyncio.sleep(agent_delay_s)
            links.append(AgentLink(self.agent_backups))
            backups.handle_link_ready(links[0])
            while True:
                backups.run_tick()
                await asyncio.sleep(0.5)

    def stop_processes(self):
        for process in self._processes:
            process.kill()
        self.run_for(STORE_TIMEOUT_S)


@contextlib.contextmanager
def simulate_service(store_kind="etcd", server_count=1, retention_s=3600):
    loop, rng = SimulatedLoop(float(START_WALL_S)), random.Random(0)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        service = SimulatedService(loop, directory, store_kind, server_count, retention_s)
        clock = Clock(loop.time, loop.time)
        replacements = {
            "time.monotonic": loop.time,
            "time.time": loop.time,
            "secrets.randbits": rng.getrandbits,
            # A timer belongs to one simulated process.
            "spotmesh.runtime.shared_timer.MAX_ADVANCE_SHARE": -1,
            # Sets of sessions must have the same order in every run.
            "spotmesh.ledger.session.Session.__hash__": lambda _: 0,
            "spotmesh.ledger.host_checkpoints.SHARED_MEMORY_DIRECTORY": directory,
            "spotmesh.ledger.server.RequestLog": functools.partial(RequestLog, clock=clock, rng=rng),
            "spotmesh.ledger.server.Importer": functools.partial(Importer, clock=clock, rng=rng),
            "spotmesh.ledger.server.load_credentials": lambda _: CREDENTIALS,
            "spotmesh.ledger.server.collect_cycles": lambda: asyncio.sleep(0),
            "spotmesh.ledger.server.serve_admin": service.serve_admin,
            "spotmesh.ledger.server.accept_links": service.accept_links,
            "spotmesh.ledger.client.maintain_link": service.maintain_link,
            "spotmesh.ledger.witness.open_store": service.open_store,
            "spotmesh.store.factory.open_store": service.open_store,
            "spotmesh.runtime.admin.call_admin": service.call_admin,
        }
        for target, replacement in replacements.items():
            stack.enter_context(patch(target, replacement))
        logging.disable()
        stack.callback(logging.disable, logging.NOTSET)
        asyncio._set_running_loop(loop)
        stack.callback(asyncio._set_running_loop, None)
        stack.callback(service.stop_processes)
        yield service
