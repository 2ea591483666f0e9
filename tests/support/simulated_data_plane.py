"""Real dispatchers, agents and sleeping engines in simulated time, joined by links with a round trip."""

import asyncio
import contextlib
import itertools
import random
import time
from collections import Counter
from types import SimpleNamespace
from unittest.mock import patch

import msgspec

from spotmesh.agent.links import WorkerLink
from spotmesh.agent.replica import Replica
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.ledger import make_request_key
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError, ApiKey, parse_request
from spotmesh.protocol.slots import Offering
from spotmesh.router.admission.cost_meter import TICK_INTERVAL_S
from spotmesh.router.balancing.cells import CellPlan
from spotmesh.router.directory import ReplicaEntry
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.stream import State, Stream
from spotmesh.sim.engine import SleepingEngine
from tests.support.control_plane.loop import SimulatedLoop
from tests.support.data_plane import MODEL, create_config

CACHE_TOKENS = 100_000


class DiscardingConnection:
    send = None
    unsent = b""

    def __getattr__(self, _):
        return lambda *_, **__: b""


class RecordedStream(Stream):
    def fail(self, error):
        if self.state is not State.ENDED:
            self.attempt.record_end(error.code)
        super().fail(error)

    def write_output(self, *arguments):
        if self.attempt.ttft_s is None:
            self.attempt.ttft_s = time.monotonic() - self.attempt.sent_at
        return super().write_output(*arguments)

    def commit(self, finish):
        self.attempt.record_end("complete")
        super().commit(finish)


class Attempt:
    def __init__(self):
        self.sent_at = time.monotonic()
        self.outcome = "open"
        self.ttft_s = self.duration_s = self.stream = None

    def record_end(self, outcome):
        self.outcome, self.duration_s = outcome, time.monotonic() - self.sent_at


def count_outcomes(attempts):
    return Counter(attempt.outcome for attempt in attempts)


def compute_refused_share(attempts):
    outcomes = count_outcomes(attempts)
    return (outcomes["over_capacity"] + outcomes["over_fair_share"]) / len(attempts)


class SimulatedDataPlane:
    def __init__(self, config, directory, loop):
        self.config, self.loop = config, loop
        self.replicas, self.workers = [], []
        self._directory = directory
        self._links = {}
        self._tasks = []
        self._serial_numbers = itertools.count()

    def add_replicas(self, count, kv_tokens=None, engine_spec=None, revision="1", **rated_figures):
        """Call before add_worker(). rated_figures replace the configured ones for these agents only."""
        replace = msgspec.structs.replace
        config = replace(self.config, replica=replace(self.config.replica, **rated_figures))
        for index in range(len(self.replicas), len(self.replicas) + count):
            identity = MachineIdentity(
                f"slot-{index}", f"machine-{index}", Offering("r", "a", "spot"), revision
            )
            engine = SleepingEngine(
                engine_spec or config.replica,
                self._directory / identity.slot_id,
                0,
                CACHE_TOKENS,
                kv_tokens=kv_tokens,
            )
            replica = Replica(config, identity, engine)
            self.loop.create_task(engine.wait_until_ready())
            self._tasks.append(self.loop.create_task(replica.watch_memory()))
            replica.is_engine_ready = True
            self.replicas.append(replica)
            self._links[replica] = []
            self._repeat(0.05, self._send_heartbeats, replica)
        self.loop.run_for(0.1)

    def add_worker(self, round_trips_s=(0.002,), *, has_reuse=False):
        """round_trips_s has one value per replica. The last one applies to the remaining replicas."""
        worker = Dispatcher(self.config, SimpleNamespace())
        # The simulation itself uses a whole core.
        worker.admission.capacity.update = lambda *_, **__: None
        slot_ids = frozenset(replica.identity.slot_id for replica in self.replicas)
        worker.balancer.set_cell(CellPlan(slot_ids, 1, slot_ids))
        while worker.balancer.keys.has_reuse and not has_reuse:
            worker.balancer.assign_key(self._create_request(1, 0, {}))
        for index, replica in enumerate(self.replicas):
            self._connect(worker, replica, round_trips_s[min(index, len(round_trips_s) - 1)])
        self.workers.append(worker)
        self._repeat(TICK_INTERVAL_S, worker.run_tick, TICK_INTERVAL_S, 0.0)
        self.loop.run_for(0.5)
        return worker

    def kill_replica(self, replica):
        for link in self._links.pop(replica):
            link.is_open = False
            link.handle_close()

    def silence_replica(self, replica):
        for link in self._links[replica]:
            link.handle_message = lambda message: None

    def reconnect_replica(self, worker, replica):
        """Call after kill_replica()."""
        self._links[replica] = []
        self._connect(worker, replica, 0.002)

    def send_request(
        self, worker, prompt_token_count=10, api_key_id=0, request_id=None, choice_count=1, **fields
    ):
        attempt, request = Attempt(), self._create_request(prompt_token_count, api_key_id, fields)
        # The sleeping engine refuses n above 1, so only the router and the agent see the choices.
        request.choice_count = choice_count
        tenant = Tenant(api_key_id, request.user)
        key = make_request_key(b"key", request_id.encode()) if request_id else None
        link = worker.admission.choose_link(request, tenant, key)
        if isinstance(link, ApiError):
            attempt.record_end(link.code)
        else:
            stream = RecordedStream(worker, DiscardingConnection(), request, b"id", tenant, "chatcmpl-0")
            stream.attempt, attempt.stream = attempt, stream
            worker.add_stream(stream, link, None)
        return attempt

    def schedule_load(self, requests_per_s, duration_s, send_request):
        """Return a list that receives the attempts of a Poisson process while the loop runs."""
        attempts, delay_s = [], 0.0
        while (delay_s := delay_s + random.expovariate(requests_per_s)) < duration_s:
            self.loop.call_later(delay_s, lambda: attempts.append(send_request()))
        return attempts

    def send_requests(self, count, interval_s, send_request):
        attempts = []
        for _ in range(count):
            attempts.append(send_request())
            self.loop.run_for(interval_s)
        return attempts

    def _create_request(self, prompt_token_count, api_key_id, fields):
        content = fields.get("prompt_cache_key", str(next(self._serial_numbers))).ljust(
            4 * prompt_token_count, "x"
        )
        body = {"model": MODEL, "messages": [{"role": "user", "content": content}], "stream": True}
        body = msgspec.json.encode(body | {"max_tokens": 1} | fields)
        return parse_request("chat", body, MODEL, self.config.limits.max_tokens, ApiKey(api_key_id))

    def _connect(self, worker, replica, round_trip_s):
        worker_end = ReplicaLink(worker, ReplicaEntry(replica.identity.slot_id, "r", ""), round_trip_s)
        agent_end = WorkerLink(replica)

        def create_sender(receiver):
            def deliver_message(data):
                if receiver.is_open:
                    receiver.handle_message(receiver.decoder.decode(data))

            return lambda message: self.loop.call_later(
                round_trip_s / 2, deliver_message, msgspec.msgpack.encode(message)
            )

        worker_end.send, agent_end.send = create_sender(agent_end), create_sender(worker_end)
        worker_end.is_open = agent_end.is_open = True
        agent_end.handle_open()
        self._links[replica] += [agent_end, worker_end]

    def _send_heartbeats(self, replica):
        replica.report_blocked_streams(self.loop.time())
        for session in replica.sessions:
            session.outbox.send_heartbeat_if_due(self.loop.time())

    def _repeat(self, interval_s, callback, *arguments):
        def run_callback():
            callback(*arguments)
            self.loop.call_later(interval_s, run_callback)

        self.loop.call_later(random.uniform(0, interval_s), run_callback)


@contextlib.contextmanager
def simulate_data_plane(directory, replica_count, *, longest_round_trip_s=0.0, seed=1, **replica):
    round_trips_ms = {"g": {"far": longest_round_trip_s * 1000}}
    config = create_config(directory, replica=replica, round_trip_ms=round_trips_ms)
    loop, random_state = SimulatedLoop(1000.0), random.getstate()
    random.seed(seed)
    asyncio._set_running_loop(loop)
    try:
        with (
            patch("time.monotonic", loop.time),
            patch("spotmesh.agent.streams.outbox._get_flush_phase_s", lambda: 0.0),
            # Sets of links must have the same order in every run.
            patch.object(ReplicaLink, "__hash__", lambda link: int(link.slot_id.removeprefix("slot-"))),
        ):
            plane = SimulatedDataPlane(config, directory, loop)
            plane.add_replicas(replica_count)
            yield plane
            for task in plane._tasks:
                task.cancel()
            for each in plane.replicas:
                loop.create_task(each.engine.close())
            loop.run_for(0)
    finally:
        asyncio._set_running_loop(None)
        random.setstate(random_state)
