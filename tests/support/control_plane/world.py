"""Runs controllers against the fakes, and injects faults. One seed determines everything."""

import asyncio
import contextlib
import contextvars
import logging
import random
import types
from unittest import mock

from msgspec.structs import replace

from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.policy import PolicyConfig
from spotmesh.config.security import SecurityConfig
from spotmesh.config.service import RegionConfig, ReplicaConfig, ServiceConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.controller.leader.leadership import Candidate
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.reconfiguration import Reconfigurer
from spotmesh.controller.state.keys import SUMMARY_KEY
from spotmesh.controller.state.settings import store_change
from spotmesh.controller.status.builder import build_status
from spotmesh.policy.baselines import get_scale_in_margin
from spotmesh.protocol.control import DemandReport
from spotmesh.protocol.slots import SLOT_PREFIX, decode_slot
from spotmesh.protocol.status import SettingsChange
from spotmesh.providers.base import ProviderError
from tests.support.control_plane.checker import InvariantChecker
from tests.support.control_plane.loop import CURRENT_PROCESS, Process, SimulatedLoop
from tests.support.control_plane.market import FakeMarket
from tests.support.control_plane.store import FakeStore, StoreClient

START_TIME = 1_000_000.0
CALL_TIMEOUT_S = 3.0
MAX_LATE_DELIVERY_S = 10.0


def build_config(replica_count=6, region_count=3, *, load_time_s=10, policy="on-demand", **overrides):
    """Return a service of regions r0, r1, ..., each in a cloud of its own with one zone."""
    fields = {
        "name": "test",
        "model": "model",
        "min_ready_replicas": 0,
        "max_replicas": 4 * replica_count,
        "initial_replicas": replica_count,
        "replica": ReplicaConfig(load_time_s, 100, 30, 0.2, 100_000),
        "regions": {
            f"r{index}": RegionConfig(f"cloud{index}", "earth", ["a"], 10, 30, 30, "fake")
            for index in range(region_count)
        },
        "policy": PolicyConfig(policy, extra_replicas=None if policy == "risk" else 0),
        "security": SecurityConfig("", "", ""),
        "control_store": SqliteConfig(""),
        "ledger": LedgerConfig(shards=[]),
        "controllers": {},
        "routers": {},
    }
    return ServiceConfig(**fields | overrides)


class SimulatedController(Process):
    def __init__(self, world, name, clock_offset_s):
        super().__init__()
        self.name = name
        self.unreachable_peers = set()
        """Any of `store`, `agents`, `routers`, `controllers`, or a region, router or controller name."""
        self._world = world
        self.store = world.wrap_store(StoreClient(world.store, self))
        providers = {region: world.markets[region].create_client(self) for region in world.config.regions}
        self.observer = world.observer_class(
            world.config,
            self.store,
            providers,
            lambda: world.now + clock_offset_s,
            admin_token=world.admin_token,
            cluster_token=world.cluster_token,
        )
        rng = random.Random(world.rng.getrandbits(64))
        self.candidate = Candidate(name, self.observer, self.store, rng, self._fetch_peer_statuses)
        self.reconfigurer = Reconfigurer(self.observer, providers, self.candidate.run)
        self._tasks = [
            self.start_task(self.observer.run()),
            self.start_task(self.reconfigurer.run_candidate()),
        ]

    @property
    def is_running(self):
        return self.is_alive and self.paused_until <= self._world.now

    def start_task(self, coroutine):
        task = self._world.loop.create_task(coroutine, context=self.context.copy())
        task.add_done_callback(lambda task: task.cancelled() or task.result(), context=self.context)
        return task

    def get_status(self):
        return build_status(self.observer, self.name, self.candidate.summary)

    def can_reach(self, peer):
        return self.is_alive and peer not in self.unreachable_peers

    def pause(self, duration_s):
        self.paused_until = self._world.now + duration_s

    def crash(self, restart_after_s=None):
        """The tasks unwind, but nothing that they send arrives any more."""
        self.is_alive = False
        for task in self._tasks:
            task.cancel()
        if restart_after_s is not None:
            self._world.schedule(restart_after_s, self._world.start_controller, self.name)

    async def send_call(self, peer, kind, timeout_error, function, *arguments):
        """Call function after a network delay. A sent call takes effect even if the sender then crashes."""
        world, rng = self._world, self._world.rng
        await self._pass_checkpoint(kind, "before")
        reply = world.loop.create_future()

        def complete(result, error):
            if not reply.done():
                reply.set_result((result, error))

        def apply_call():
            try:
                outcome = function(*arguments), None
            except ProviderError as error:
                outcome = None, error
            if is_answered:
                world.schedule(rng.uniform(0.005, 0.08), complete, *outcome)

        is_answered = self.can_reach(peer) and (
            kind is None or rng.random() >= world.timeout_rates.get(kind, 0)
        )
        if self.can_reach(peer):
            is_late = not is_answered and rng.random() < world.late_delivery_share
            world.schedule(rng.uniform(0.005, MAX_LATE_DELIVERY_S if is_late else 0.08), apply_call)
        if not is_answered:
            world.schedule(CALL_TIMEOUT_S, complete, None, timeout_error("timeout"))
        result, error = await reply
        await self._pass_checkpoint(kind, "after")
        if error is not None:
            raise error
        return result

    async def _pass_checkpoint(self, kind, phase):
        if kind is not None and self.is_alive:
            self._world.on_checkpoint(self, kind, phase)
            if not self.is_running:
                await asyncio.sleep(0)

    async def _fetch_peer_statuses(self):
        return [
            peer.get_status()
            for peer in self._world.controllers.values()
            if peer is not self
            and peer.is_running
            and self.unreachable_peers.isdisjoint(("controllers", peer.name))
        ]


class World:
    def __init__(self, config, seed, wrap_store, observer_class, create_market):
        self.config = config
        self.rng = random.Random(seed)
        self.wrap_store = wrap_store
        self.observer_class = observer_class
        self.loop = SimulatedLoop(START_TIME)
        self.checker = InvariantChecker(self)
        self.store = FakeStore(self.loop.time, self.checker.check_slot_write)
        # The service has run before. On an empty store, the first launch may wait for listings.
        self.store.values[SUMMARY_KEY] = b"{}"
        self.markets = {region: create_market(self, region) for region in config.regions}
        self._create_market = create_market
        self.controllers = {}
        self.admin_token = "admin token"
        self.cluster_token = b"cluster token"
        self.timeout_rates = {}
        """By kind of call (write, launch, list, terminate): the share that takes effect without a reply."""
        self.late_delivery_share = 0.0
        """The share of those that takes effect up to MAX_LATE_DELIVERY_S later."""
        self.on_checkpoint = lambda controller, kind, phase: None
        self.routers = {"router": {}}
        """By name, the fields in which a router's reports differ from a healthy one's."""
        self.demand_replicas = config.initial_replicas
        self._context = contextvars.Context()
        self.schedule(1.0, self._report_demand)

    @property
    def now(self):
        return self.loop.time()

    @property
    def leader(self):
        leaders = [item for item in self.controllers.values() if item.is_running and item.candidate.summary]
        return leaders[0] if len(leaders) == 1 else None

    def schedule(self, delay_s, callback, *arguments):
        self.loop.call_later(delay_s, callback, *arguments, context=self._context)

    def start_controller(self, name, clock_offset_s=0.0):
        self.controllers[name] = SimulatedController(self, name, clock_offset_s)

    def restart_controllers(self, after_s=1, **config_changes):
        self.config = replace(self.config, **config_changes)
        for controller in self.controllers.values():
            if controller.is_alive:
                controller.crash(after_s)

    def apply_config(self, **config_changes):
        """Do what `spotmesh apply` does in each controller. Raise ConfigError if one rejects the change."""
        config = replace(self.config, **config_changes)
        self.markets |= {
            name: self._create_market(self, name) for name in config.regions - self.markets.keys()
        }
        controllers = [item for item in self.controllers.values() if item.is_alive]

        async def create_providers(_):
            return {name: self.markets[name].create_client(CURRENT_PROCESS.get()) for name in config.regions}

        with mock.patch("spotmesh.controller.reconfiguration.create_providers", create_providers):
            for method in (Reconfigurer.check_config, Reconfigurer.adopt_config):
                tasks = [
                    self.loop.create_task(method(item.reconfigurer, config), context=item.context.copy())
                    for item in controllers
                ]
                self.run_until(lambda tasks=tasks: all(task.done() for task in tasks), 30)
                for error in list(filter(None, (task.exception() for task in tasks))):
                    raise error
                self.config = config

    def run_for(self, duration_s):
        end_time = self.now + duration_s
        while self.now < end_time:
            self.loop.run_for(min(1.0, end_time - self.now))
            self.checker.check_tracking()

    def run_until(self, condition, timeout_s):
        """Return the elapsed time, in steps of 0.25 s."""
        started_at = self.now
        while not condition():
            assert self.now - started_at < timeout_s, f"timeout of {timeout_s} s: {self._describe_records()}"
            self.run_for(0.25)
        return self.now - started_at

    def change_settings(self, **fields):
        leader = self.leader
        settings = leader.observer.mirror.settings
        task = leader.start_task(store_change(leader.store, self.config, settings, SettingsChange(**fields)))
        self.run_until(task.done, 10)

    def read_records(self):
        return [decode_slot(value) for key, value in self.store.values.items() if key.startswith(SLOT_PREFIX)]

    def list_machines(self):
        return [machine for market in self.markets.values() for machine in market.machines]

    def list_running_machines(self):
        return [machine for machine in self.list_machines() if machine.is_running]

    def list_existing_machines(self):
        """Return those that are billed, which includes stopped ones."""
        return [machine for market in self.markets.values() for machine in market.list_existing_machines()]

    def list_ready_machines(self):
        return [machine for machine in self.list_running_machines() if machine.get_state(self.now) == "ready"]

    def list_serving_machines(self):
        return [machine for machine in self.list_ready_machines() if machine.speed and not machine.is_silent]

    def holds_floor(self):
        regions = [machine.identity.offering.region for machine in self.list_serving_machines()]
        return len(regions) >= self.config.min_ready_replicas and len(set(regions)) >= self.config.min_regions

    def _report_demand(self):
        stream_count = int((self.demand_replicas - 0.5) * self.config.replica.rated_streams)
        request_count = stream_count // 10
        report = DemandReport("router", "r0", 1.0, stream_count, request_count, request_count, 0, 0, [], [])
        report = replace(report, ready_replica_count=len(self.list_ready_machines()))
        for controller in self.controllers.values():
            if controller.is_running and controller.can_reach("routers"):
                for name, changes in self.routers.items():
                    if controller.can_reach(name):
                        controller.observer.record_demand_report(replace(report, router_name=name, **changes))
        self.schedule(1.0, self._report_demand)

    def _describe_records(self):
        return ", ".join(f"{record.machine_id} is {record.state}" for record in self.read_records())

    def is_consistent(self):
        """Whether open records and existing machines correspond one to one."""
        machine_ids = [machine.identity.machine_id for machine in self.list_existing_machines()]
        return sorted(machine_ids) == sorted(record.machine_id or "" for record in self.read_records())

    def is_converged(self):
        """Whether the fleet is consistent, ready, and within the scale-in margin of the target."""
        target = self.leader.candidate.summary.target_replicas if self.leader else None
        records = self.read_records()
        return (
            target is not None
            and target <= len(records) <= target + get_scale_in_margin(target)
            and all(record.state == "ready" and record.notice_deadline is None for record in records)
            and self.is_consistent()
        )


@contextlib.contextmanager
def create_world(
    config,
    seed=0,
    controller_count=2,
    *,
    wrap_store=lambda store: store,
    observer_class=Observer,
    create_market=FakeMarket,
):
    world = World(config, seed, wrap_store, observer_class, create_market)
    logging.disable(logging.WARNING)
    with mock.patch("spotmesh.store.election.time", types.SimpleNamespace(monotonic=world.loop.time)):
        for index in range(controller_count):
            world.start_controller(f"controller-{index}")
        try:
            yield world
        finally:
            logging.disable(logging.NOTSET)
            world.start_controller = lambda name: None
            world.checker.requires_record_before_launch = False
            for controller in world.controllers.values():
                controller.crash()
            world.loop.run_for(
                max(0, *(item.paused_until - world.now for item in world.controllers.values())) + 2
            )


def reclaim_region(world, region, notice_s=5):
    market = world.markets[region]
    for machine in market.machines:
        market.reclaim_machine(machine, notice_s)
