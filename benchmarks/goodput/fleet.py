"""The product's router workers and agents, joined by links that only delay their messages."""

import contextlib
import random
from collections import Counter
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import asdict, replace

from benchmarks.goodput.engine import TokenFreeEngine
from spotmesh.agent.cache.prefix_index import PrefixIndex
from spotmesh.agent.links import WorkerLink
from spotmesh.agent.progress import SAMPLE_INTERVAL_S
from spotmesh.agent.replica import Replica
from spotmesh.agent.service import HANDOVER_MARGIN_S
from spotmesh.config.router import RouterConfig
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.router.admission.cost_meter import TICK_INTERVAL_S
from spotmesh.router.balancing.cells import CellPlanner
from spotmesh.router.directory import DirectoryUpdate, ReplicaEntry
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.dispatch.subset import LinkSubset
from spotmesh.router.process.worker import TICKS_PER_REPORT
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.sim.scenario import derive_fleet_config

MODEL = "model"
DIRECTORY_DELAY_S = 1.0
"""From a notice or a death to the routers' slot records."""


def create_service_config(scenario, worker_count):
    """Each origin has one router, with its share of the workers."""
    regions = {region.geography: name for name, region in scenario.regions.items()}
    routers = {
        geography: RouterConfig(regions[geography], "", "", worker_count=max(1, round(share * worker_count)))
        for geography, share in scenario.traffic.get_origin_shares(0).items()
    }
    unused_sections = dict.fromkeys(("security", "control_store", "controllers"))
    return ServiceConfig(
        **asdict(derive_fleet_config(scenario)),
        **unused_sections,
        name="goodput",
        model=MODEL,
        ledger=SimpleNamespace(retention_s=3600),
        routers=routers,
    )


class Worker:
    """A router worker whose CPU time is free. While it is paused, its messages and requests wait."""

    def __init__(self, fleet, router_name, index):
        self.dispatcher = Dispatcher(fleet.config, SimpleNamespace())
        self.dispatcher.admission.capacity.update = lambda *_, **__: None
        self.subset = LinkSubset(fleet.config, (router_name, index), None, self.dispatcher)
        self.dispatcher.benchmark_worker = self
        self.paused_until = 0.0
        self.read_wait_s = 0.0
        """A new request waits this long before the worker reads it."""
        self.refusal_share = 0.0
        """Of the new requests, for lack of CPU time."""
        self.dispatcher.admission.poller.get_wait_s = lambda now: self.read_wait_s
        self._loop = fleet.loop
        self._loop.call_later(random.uniform(0, TICK_INTERVAL_S), self.call, self._run_tick, 0)

    def call(self, function, argument):
        if self._loop.now < self.paused_until:
            self._loop.call_at(self.paused_until + 1e-6, self.call, function, argument)
        else:
            function(argument)

    def _run_tick(self, tick_count):
        self.dispatcher.run_tick(TICK_INTERVAL_S, 0.0)
        if tick_count % TICKS_PER_REPORT == 0:
            self.subset.update_links()
        self._loop.call_later(TICK_INTERVAL_S, self.call, self._run_tick, tick_count + 1)


class Machine:
    def __init__(self, fleet, index, region):
        self.entry = ReplicaEntry(f"slot-{index}", region, str(index))
        self.engine = TokenFreeEngine(fleet.scenario.replica, fleet.loop, fleet.totals)
        identity = MachineIdentity(self.entry.slot_id, str(index), Offering(region, "a", "spot"), "1")
        self.replica = Replica(fleet.config, identity, self.engine)
        self.replica.is_engine_ready = True
        self.replica.meter.get_token_count = self.engine.count_output_tokens
        self.is_alive = True
        self.paused_until = 0.0
        """Until then its agent does not run. Its engine keeps time, and works on the prompts that it has."""
        self.engine.call_agent = self.call
        self.replica.start_queued_streams = partial(self.call, self.replica.start_queued_streams)
        self.links = {}
        """The worker's end by the agent's end."""
        self._fleet, self._loop = fleet, fleet.loop
        self._loop.call_later(random.uniform(0, SAMPLE_INTERVAL_S), self._run_tick, self._loop.now)
        if self.engine.kv_capacity_tokens:
            self._memory_task = self._loop.create_task(self.replica.watch_memory())

    def call(self, function, *arguments):
        if self._loop.now < self.paused_until:
            self._loop.call_at(self.paused_until, self.call, function, *arguments)
        else:
            function(*arguments)

    def connect(self, worker_end):
        agent_end, delay_s = WorkerLink(self.replica), worker_end.round_trip_s / 2
        call_later, call_worker = self._loop.call_later, worker_end._owner.benchmark_worker.call

        def deliver_to_agent(message):
            if self._loop.now < self.paused_until:
                self._loop.call_at(self.paused_until, deliver_to_agent, message)
            elif agent_end.is_open:
                agent_end.handle_message(message)

        def deliver_to_worker(message):
            if worker_end.is_open:
                worker_end.handle_message(message)

        def send_to_worker(message):
            if self._loop.now < self.paused_until:
                self._loop.call_at(self.paused_until, send_to_worker, message)
            else:
                call_later(delay_s, call_worker, deliver_to_worker, message)

        def close_end(end):
            if end.is_open:
                end.is_open = False
                end.closed.set()
                end.handle_close()
                call_later(delay_s, close_end, agent_end if end is worker_end else worker_end)
                self.links.pop(agent_end, None)

        worker_end.send = lambda message: call_later(delay_s, deliver_to_agent, message)
        agent_end.send = send_to_worker
        worker_end.close, agent_end.close = lambda: close_end(worker_end), lambda: close_end(agent_end)
        worker_end.is_open = agent_end.is_open = True
        self.links[agent_end] = worker_end
        agent_end.handle_open()

    def reclaim(self, notice_s):
        self._loop.call_later(notice_s, self._kill)
        if notice_s:
            self.replica.handover_at = self._loop.now + notice_s - HANDOVER_MARGIN_S
            self.replica.schedule_statuses()
            self._loop.call_at(self.replica.handover_at, self._hand_over_streams)
            self._fleet.publish_update(DirectoryUpdate([replace(self.entry, has_notice=True)], []))

    def _hand_over_streams(self):
        self.replica.has_handed_over = True
        self.replica.cut_streams("handover")

    def _kill(self):
        self.is_alive = False
        for agent_end in list(self.links):
            agent_end.close()
        self._fleet.publish_update(DirectoryUpdate([], [self.entry.slot_id]))

    def _run_tick(self, previous_tick_at):
        """The agent's tick, without its measurement of speed, and a flush to each worker with streams."""
        if not self.is_alive:
            return
        replica, now = self.replica, self._loop.now
        self.engine.advance(now - previous_tick_at)
        replica.meter.speed = self.engine.speed
        replica.meter._ended.clear()
        replica.evict_flex_streams()
        replica.report_blocked_streams(now)
        for session in replica.sessions:
            if session.generations and session.outbox.flush_handle is None:
                session.outbox.flush()
            else:
                session.outbox.send_heartbeat_if_due(now)
        self._loop.call_later(SAMPLE_INTERVAL_S, self.call, self._run_tick, now)


class Fleet:
    """Replicas are spread evenly over the scenario's regions that have spot capacity."""

    def __init__(self, scenario, loop, replica_count, worker_count):
        self.scenario, self.loop = scenario, loop
        self.config = create_service_config(scenario, worker_count)
        self.totals = Counter()
        self.create_index = PrefixIndex
        regions = [
            name
            for name, region in scenario.regions.items()
            if any(zone.spot_capacity for zone in region.zones.values())
        ]
        self.machines = [
            Machine(self, index, regions[index % len(regions)]) for index in range(replica_count)
        ]
        self.routers = [
            [Worker(self, name, index) for index in range(router.worker_count)]
            for name, router in self.config.routers.items()
        ]
        self.workers = [worker for router in self.routers for worker in router]
        demand = {
            geography: share * self.config.initial_replicas
            for geography, share in scenario.traffic.get_origin_shares(0).items()
        }
        self._planners = [CellPlanner(self.config, name) for name in self.config.routers]
        self._apply_update(DirectoryUpdate([each.entry for each in self.machines], [], demand))

    def add_machine(self, region):
        self.machines.append(machine := Machine(self, len(self.machines), region))
        machine.replica.capacity.index = self.create_index()
        self.publish_update(DirectoryUpdate([machine.entry], []))

    def publish_update(self, update):
        self.loop.call_later(DIRECTORY_DELAY_S, self._apply_update, update)

    def _apply_update(self, update):
        for planner, workers in zip(self._planners, self.routers, strict=True):
            planned_update = planner.add_plan(update)
            for worker in workers:
                worker.call(worker.subset.apply_update, planned_update)

    @contextlib.contextmanager
    def replace_network(self):
        async def open_link(address, credentials, link):
            if not (machine := self.machines[int(address)]).is_alive:
                raise ConnectionRefusedError
            machine.connect(link)

        with (
            patch("spotmesh.router.dispatch.subset.open_link", open_link),
            patch("spotmesh.router.admission.cost_meter._read_run_queue_wait_s", lambda: 0.0),
            patch("spotmesh.agent.streams.outbox._get_flush_phase_s", lambda: 0.0),
            # Engines send no tokens after the first, but withhold none.
            patch.object(ReplicaLink, "get_silent_s", lambda link, stream: 0.0),
            patch.object(ReplicaLink, "has_recent_output", lambda link, stream, max_age_s: True),
            # Sets of links must have the same order in every run.
            patch.object(ReplicaLink, "__hash__", lambda link: int(link.entry.address)),
        ):
            yield
