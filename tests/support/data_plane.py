"""One router worker, a ledger and some agents on real sockets, all in the test's event loop."""

import asyncio
import contextlib
import json
import socket
from dataclasses import dataclass
from unittest.mock import patch

import msgspec
import openai

from spotmesh.agent.replica import Replica
from spotmesh.agent.service import Agent
from spotmesh.config.base import split_address
from spotmesh.config.service import ServiceConfig
from spotmesh.ledger.server import serve_ledger
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.router.admission.cost_meter import CostMeter
from spotmesh.router.balancing.cells import CellPlanner
from spotmesh.router.directory import DirectoryUpdate, ReplicaEntry
from spotmesh.router.process.worker import Worker
from spotmesh.router.telemetry.messages import ApiKeys, WorkerMessage, WorkerReport
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import Link, attach_link
from spotmesh.sim.engine import SleepingEngine
from spotmesh.sim.tokens import generate_answer
from tests.support.etcd import reserve_address
from tests.support.stall_free_clock import use_stall_free_clock

API_KEY = "first-api-key-for-tests"
OTHER_API_KEY = "second-api-key-for-tests"
MODEL = "model 100%"


def get_expected_text(prompt, token_count):
    return generate_answer(prompt.encode(), token_count).decode()


async def wait_until(condition, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not (value := condition()):
            await asyncio.sleep(0.01)
    return value


def create_config(directory, *, replica=None, router=None, **overrides):
    for name, content in (("token", "cluster-token-for-tests"), ("keys", f"{API_KEY}\n{OTHER_API_KEY}")):
        (directory / name).write_text(content)
    addresses = iter(reserve_address, None)
    region = {"cloud": "c", "geography": "g", "zones": ["a"], "spot_price": 1, "on_demand_price": 3}
    ledger_server = {"address": next(addresses), "admin_address": next(addresses)}
    ledger_store = {"kind": "sqlite", "database_file": str(directory / "ledger.db")}
    router = {"region": "r", "address": next(addresses), "admin_address": next(addresses), **(router or {})}
    rated = {"load_time_s": 1, "rated_streams": 20, "tokens_per_s": 100, "first_token_s": 0.02}
    document = {
        "name": "test",
        "model": MODEL,
        "min_ready_replicas": 1,
        "max_replicas": 10,
        "replica": {**rated, "prefill_tokens_per_s": 1e6, **(replica or {})},
        "regions": {"r": {**region, "notice_s": 30, "provider": "market"}},
        "security": {
            "cluster_token_file": str(directory / "token"),
            "admin_token_file": str(directory / "token"),
            "api_keys_file": str(directory / "keys"),
        },
        "control_store": {"kind": "sqlite", "database_file": str(directory / "control.db")},
        "ledger": {"shards": [{"store": ledger_store, "servers": {"ledger": ledger_server}}]},
        "controllers": {},
        "routers": {"router": router},
    }
    return msgspec.convert(document | overrides, ServiceConfig)


class FakeMachine:
    def __init__(self, slot_id, revision="1"):
        self.identity = MachineIdentity(slot_id, f"machine-{slot_id}", Offering("r", "a", "spot"), revision)
        self.address = reserve_address()
        self.notice = asyncio.get_running_loop().create_future()
        self.is_terminated = False

    async def wait_for_notice(self):
        return await self.notice

    async def terminate(self):
        self.is_terminated = True


class Proxy:
    """Stands between the worker and an agent, so that a test can cut or silence their link."""

    def __init__(self, target):
        self.address = reserve_address()
        self.is_forwarding = asyncio.Event()
        self.is_forwarding.set()
        self._target = target
        self._writers = []

    async def start(self):
        self._server = await asyncio.start_server(self._connect, *split_address(self.address))

    def close(self):
        self._server.close()
        self.is_forwarding.set()
        for writer in self._writers:
            writer.transport.abort()

    async def _connect(self, reader, writer):
        self._writers.append(writer)
        with contextlib.suppress(OSError, RuntimeError):
            target_reader, target_writer = await asyncio.open_connection(*split_address(self._target))
            self._writers.append(target_writer)
            await asyncio.gather(self._copy(reader, target_writer), self._copy(target_reader, writer))

    async def _copy(self, reader, writer):
        with contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                await self.is_forwarding.wait()
                writer.write(data)


@dataclass
class ReplicaHandle:
    machine: FakeMachine
    replica: Replica
    proxy: Proxy
    agent: Agent

    def kill(self):
        self.proxy.close()


class IdleCostMeter(CostMeter):
    """The worker shares its thread with the agents and clients, whose CPU time would make it refuse flex."""

    def measure_costs(self, *arguments):
        costs = super().measure_costs(*arguments)
        return costs._replace(round_cpu_s=0.0, request_cpu_share=0.01, slowdown=1.0)


class SupervisorEnd(Link):
    decoder = msgspec.msgpack.Decoder(WorkerMessage)
    max_silent_intervals = 600
    report = None

    def handle_message(self, message):
        if isinstance(message, WorkerReport):
            self.report = message


class DataPlane:
    def __init__(self, config, directory):
        self.config = config
        self.address = config.routers["router"].address
        self.replicas = []
        self.supervisor = SupervisorEnd()
        self._planner = CellPlanner(self.config, "router")
        self.client = openai.AsyncOpenAI(base_url=f"http://{self.address}/v1", api_key=API_KEY, max_retries=0)
        self._directory = directory
        self._tasks = []

    async def start(self):
        self.ledger_task = self._start_task(serve_ledger(self.config, "ledger"))
        own_socket, worker_socket = socket.socketpair()
        self.worker = Worker(self.config, "router", 0)
        self.worker_task = self._start_task(self.worker.run(worker_socket))
        await attach_link(
            own_socket, load_credentials(self.config.security), self.supervisor, is_dialer=False
        )
        await wait_until(lambda: self.supervisor.is_open)
        self.supervisor.send(ApiKeys(frozenset([API_KEY.encode(), OTHER_API_KEY.encode()])))

    async def add_replica(self, engine=None, revision="1", region="r"):
        machine = FakeMachine(f"slot-{len(self.replicas)}", revision)
        engine = engine or SleepingEngine(self.config.replica, self._directory / machine.identity.slot_id, 0)
        replica = Replica(self.config, machine.identity, engine)
        handle = ReplicaHandle(machine, replica, Proxy(machine.address), Agent(self.config, machine, replica))
        self.replicas.append(handle)
        self._start_task(handle.agent.run())
        await handle.proxy.start()
        entry = ReplicaEntry(machine.identity.slot_id, region, handle.proxy.address)
        self.supervisor.send(self._planner.add_plan(DirectoryUpdate([entry], [])))
        await wait_until(lambda: any(link.entry == entry for link in self.worker.dispatcher.balancer.links))
        return handle

    async def wait_until_listening(self):
        await wait_until(lambda: self.supervisor.report and not self.supervisor.report.unready_reason)
        async with asyncio.timeout(30):
            while True:
                with contextlib.suppress(ConnectionRefusedError):
                    (await self.connect())[1].close()
                    return
                await asyncio.sleep(0.02)

    async def stop(self):
        await self.client.close()
        for handle in self.replicas:
            handle.kill()
        while pending := [task for task in self._tasks if not task.done()]:
            for task in pending:
                task.cancel()
            await asyncio.wait(pending, timeout=0.05)
        for task in self._tasks:
            if not task.cancelled():
                task.result()

    def get_busy_replica(self):
        (handle,) = [handle for handle in self.replicas if handle.replica.stream_count]
        return handle

    async def connect(self):
        return await asyncio.open_connection(*split_address(self.address))

    async def exchange(self, data):
        """Send raw bytes, and return all that the router sends until it closes the connection."""
        reader, writer = await self.connect()
        with contextlib.closing(writer):
            writer.write(data)
            return await asyncio.wait_for(reader.read(), 30)

    async def open_stream(self, prompt="hello", max_tokens=20, request_id=None, **options):
        return await self.client.chat.completions.create(
            model=MODEL,
            messages=[{"role": "user", "content": prompt}],
            max_tokens=max_tokens,
            stream=True,
            extra_headers={"Idempotency-Key": request_id} if request_id else None,
            **options,
        )

    def _start_task(self, coroutine):
        self._tasks.append(asyncio.create_task(coroutine))
        return self._tasks[-1]


async def read_text(stream, event_limit=None):
    texts = []
    while len(texts) != event_limit and (event := await anext(stream, None)):
        texts.append("".join(choice.delta.content or "" for choice in event.choices))
    return "".join(texts)


def format_request(body, *, headers="", path="/v1/completions", closes=True):
    body = body if isinstance(body, bytes) else json.dumps({"model": MODEL, **body}).encode()
    head = (
        f"POST {path} HTTP/1.1\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: {len(body)}\r\n{headers}"
    )
    return (head + ("Connection: close\r\n" if closes else "") + "\r\n").encode() + body


@contextlib.asynccontextmanager
async def start_data_plane(directory, replica_count=1, *, engines=(), **overrides):
    """Fails if any callback in the event loop raises."""
    loop_errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: loop_errors.append(context))
    plane = DataPlane(create_config(directory, **overrides), directory)
    with use_stall_free_clock(), patch("spotmesh.router.admission.decision.CostMeter", IdleCostMeter):
        try:
            await plane.start()
            for engine in engines or [None] * replica_count:
                await plane.add_replica(engine)
            await plane.wait_until_listening()
            yield plane
            assert loop_errors == []
        finally:
            await plane.stop()
