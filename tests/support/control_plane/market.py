"""One region's market with an awkward API, and the agents on its machines."""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from spotmesh.protocol.control import AgentReport, MachineIdentity
from spotmesh.providers.base import (
    InsufficientCapacityError,
    Machine,
    ThrottledError,
    UnknownOutcomeError,
)

CONFIRMATION_TIMEOUT_S = 45.0
LISTING_RETENTION_S = 600.0
SHORT_PAUSE_S = 4.0
"""An agent keeps its link through a shorter pause of the controller."""


@dataclass(eq=False)
class FakeMachine:
    identity: MachineIdentity
    launched_at: float
    ready_at: float
    terminated_at: float = math.inf
    termination_cause: str | None = None
    notice_deadline: float | None = None
    max_uptime_s: float = math.inf
    """The engine exits this long after each load."""
    speed: float = 1.0
    stream_count: int = 0
    engine_error: str | None = None
    unresumable_endpoints: tuple = ()
    failure: str | None = None
    is_reclaim_likely: bool = False
    is_confirmed: bool = False
    is_draining: bool = False
    is_silent: bool = False
    rated_streams: int | None = None
    rated_figures: object = None
    """A ReplicaConfig. Without one, the agent reports only rated_streams, as 0.4.0 does."""
    router_link_count: int | None = None
    settings_backup: object = None
    slot_credential: str = ""
    unreachable_controllers: set = field(default_factory=set)
    connections: dict = field(default_factory=dict)

    @property
    def is_running(self):
        return self.termination_cause is None

    def get_state(self, now):
        return "draining" if self.is_draining else "ready" if now >= self.ready_at else "loading"

    def build_report(self, now):
        remaining_s = None if self.notice_deadline is None else self.notice_deadline - now
        address = f"{self.identity.machine_id}:1"
        names = ("rated_streams", "tokens_per_s", "prefill_tokens_per_s") if self.rated_figures else ()
        report = AgentReport(
            self.identity,
            address,
            self.get_state(now),
            self.stream_count,
            self.speed,
            remaining_s,
            engine_error=self.engine_error,
            unresumable_endpoints=list(self.unresumable_endpoints),
            is_reclaim_likely=self.is_reclaim_likely,
            rated_streams=self.rated_streams,
            uptime_s=now - self.launched_at,
            router_link_count=self.router_link_count,
            settings_backup=self.settings_backup,
            slot_credential=self.slot_credential,
        )
        return replace(report, **{name: getattr(self.rated_figures, name) for name in names})


class AgentConnection:
    def __init__(self, machine):
        self._machine = machine

    def send(self, directive):
        self._machine.is_confirmed = True
        backups = filter(None, (directive.settings_backup, self._machine.settings_backup))
        self._machine.settings_backup = max(backups, key=lambda backup: backup.version, default=None)
        self._machine.is_draining |= directive.is_draining


class FakeMarket:
    def __init__(self, world, region):
        self.machines = []
        self.launch_calls = []
        """(time, offering, outcome) of every call that reached the market."""
        self.capacity = {"spot": 1000, "on-demand": 1000}
        self.list_delay_s = 2.0
        self.max_listing_delay_s = 20.0
        """What the provider declares to controllers that start later."""
        self.filter_listing = lambda machines: machines
        self.calls_per_s = self.call_burst = self._call_tokens = 1000.0
        self.fails_terminations = False
        self.launch_error = None
        self.passes_credentials = True
        self.on_launch = lambda machine: None
        self._world = world
        self._region = region
        self._refilled_at = world.now
        self._token_parameters = {}
        self._machines_by_token = {}

    def create_client(self, controller):
        return MarketClient(self, self._region, controller)

    def list_existing_machines(self):
        return [machine for machine in self.machines if machine.is_running]

    def launch_machine(self, request):
        now, slot_id, offering, revision = (
            self._world.now,
            request.slot_id,
            request.offering,
            request.revision,
        )
        self._call_tokens = min(
            self._call_tokens + (now - self._refilled_at) * self.calls_per_s, self.call_burst
        )
        self._refilled_at = now
        if self._call_tokens < 1:
            self.launch_calls.append((now, offering, "throttled"))
            raise ThrottledError("rate limit exceeded")
        self._call_tokens -= 1
        if self.launch_error is not None:
            self.launch_calls.append((now, offering, "error"))
            raise self.launch_error
        self._world.checker.check_launch(slot_id, offering)
        parameters = self._token_parameters.setdefault(slot_id, (offering, revision))
        assert parameters == (offering, revision), f"token {slot_id} was repeated with other parameters"
        if slot_id not in self._machines_by_token:
            running = [
                item for item in self.machines if item.is_running and item.identity.offering == offering
            ]
            if len(running) >= self._get_capacity(offering):
                self.launch_calls.append((now, offering, "refused"))
                raise InsufficientCapacityError("no capacity")
            self._machines_by_token[slot_id] = self.create_machine(slot_id, offering, revision)
            self._machines_by_token[slot_id].slot_credential = (
                request.slot_credential * self.passes_credentials
            )
        self.launch_calls.append((now, offering, "launched"))
        machine = self._machines_by_token[slot_id]
        return Machine(machine.identity, machine.launched_at, not machine.is_running)

    def _get_capacity(self, offering):
        region = self._world.config.regions.get(self._region)
        counts = {item.reservation_id: item.replica_count for item in region.reservations} if region else {}
        return min(self.capacity[offering.capacity_type], counts.get(offering.reservation_id, math.inf))

    def create_machine(self, slot_id, offering, revision):
        world = self._world
        identity = MachineIdentity(slot_id, f"{self._region}-{len(self.machines)}", offering, revision)
        machine = FakeMachine(identity, world.now, world.now + world.config.replica.load_time_s)
        self.machines.append(machine)
        self.on_launch(machine)
        world.schedule(world.rng.uniform(0.3, 1.5), self._run_agent, machine)
        return machine

    def list_machines(self):
        visible_at = self._world.now - self.list_delay_s
        return self.filter_listing(
            [
                Machine(
                    machine.identity,
                    machine.launched_at,
                    machine.terminated_at <= visible_at,
                    machine.failure,
                )
                for machine in self.machines
                if machine.launched_at <= visible_at < machine.terminated_at + LISTING_RETENTION_S
            ]
        )

    def get_machine(self, identity):
        machine = next((item for item in self.machines if item.identity == identity), None)
        if machine is None:
            return Machine(identity, 0.0, is_terminated=True)
        return Machine(identity, machine.launched_at, not machine.is_running, machine.failure)

    def terminate_machine(self, machine_id):
        self._world.checker.check_termination(machine_id)
        if self.fails_terminations:
            raise UnknownOutcomeError("internal error")
        machine = next(item for item in self.machines if item.identity.machine_id == machine_id)
        was_running = machine.is_running
        self.end_machine(machine, "terminated")
        return not was_running

    def reclaim_machine(self, machine, notice_s):
        if notice_s:
            machine.notice_deadline = self._world.now + notice_s
            self._send_reports(machine)
        self._world.schedule(notice_s, self.end_machine, machine, "reclaimed")

    def reset_links(self, machine, silence_s):
        """Close the agent's links to the controllers as a proxy would. It dials again after silence_s."""
        for controller in list(machine.connections):
            self._close_connection(machine, controller, is_timeout=False)
        machine.is_silent = True
        self._world.schedule(silence_s, setattr, machine, "is_silent", False)

    def end_machine(self, machine, cause):
        if machine.is_running:
            machine.terminated_at, machine.termination_cause = self._world.now, cause
            for controller in list(machine.connections):
                self._close_connection(machine, controller, is_timeout=machine.is_silent)

    def _run_agent(self, machine):
        if not machine.is_confirmed and self._world.now - machine.launched_at >= CONFIRMATION_TIMEOUT_S:
            self.end_machine(machine, "unconfirmed")
        if self._world.now - machine.ready_at >= machine.max_uptime_s:
            machine.ready_at = self._world.now + self._world.config.replica.load_time_s
        if machine.is_running:
            self._send_reports(machine)
            self._world.schedule(1.0, self._run_agent, machine)

    def _send_reports(self, machine):
        for controller in self._world.controllers.values():
            self._send_report(machine, controller)

    def _send_report(self, machine, controller):
        remaining_pause_s = controller.paused_until - self._world.now
        if not machine.is_running:
            return
        if controller.is_alive and 0 < remaining_pause_s < SHORT_PAUSE_S:
            self._world.schedule(remaining_pause_s, self._send_report, machine, controller)
        elif (
            controller.is_running
            and controller.can_reach("agents")
            and not machine.is_silent
            and controller.name not in machine.unreachable_controllers
        ):
            if controller not in machine.connections:
                machine.connections[controller] = AgentConnection(machine)
            report = machine.build_report(self._world.now)
            controller.observer.record_agent_report(machine.connections[controller], report)
        elif controller in machine.connections:
            self._close_connection(machine, controller, is_timeout=controller.is_running)

    def _close_connection(self, machine, controller, *, is_timeout):
        connection = machine.connections.pop(controller)
        controller.observer.registry.record_close(connection, machine.identity, is_timeout=is_timeout)


class MarketClient:
    def __init__(self, market, region, controller):
        self._market = market
        self._region = region
        self._controller = controller
        self.max_listing_delay_s = market.max_listing_delay_s

    async def launch_machine(self, request):
        return await self._call("launch", self._market.launch_machine, request)

    async def get_machine(self, identity):
        return await self._call("list", self._market.get_machine, identity)

    async def list_machines(self):
        return await self._call("list", self._market.list_machines)

    async def terminate_machine(self, machine_id):
        return await self._call("terminate", self._market.terminate_machine, machine_id)

    async def close(self):
        pass

    async def _call(self, kind, function, *arguments):
        return await self._controller.send_call(self._region, kind, UnknownOutcomeError, function, *arguments)
