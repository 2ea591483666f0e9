"""Applies the market model in real time: one process per machine, and the audit log."""

import asyncio
import logging
import math
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.tags import create_identity
from spotmesh.sim.market.model import RegionMarket
from spotmesh.sim.market.types import MarketMachine, Transition
from spotmesh.sim.records import JsonLinesWriter
from spotmesh.sim.scenario import Scenario

EXIT_POLL_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ProcessControl:
    start_machine: Callable[[MachineIdentity, float, str], int | None]
    """Takes the identity, load time (infinite: never ready) and slot credential. Returns any local pid."""
    stop_machine: Callable[[str], None]
    """Sends SIGKILL to the processes of a machine ID, if any remain."""
    has_machine_exited: Callable[[str], bool]


class LiveMarket:
    def __init__(
        self, scenario: Scenario, region: str, processes: ProcessControl, audit_log: JsonLinesWriter
    ) -> None:
        # A restarted market must not reuse the machine IDs that old slot records still name.
        self.model = RegionMarket(scenario, region, machine_id_prefix=f"{region}-{secrets.token_hex(2)}")
        self._processes = processes
        self._audit_log = audit_log
        self._pids: dict[str, int | None] = {}
        self._notice_events: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._sellable_count: int | None = None
        self._clock_offset_s = time.time() - time.monotonic()

    def get_time(self) -> float:
        """Return Unix time that does not follow later steps of the system clock."""
        return time.monotonic() + self._clock_offset_s

    async def run(self) -> None:
        """Apply scheduled events and detect exited processes, until cancelled."""
        next_poll_time = -math.inf
        while True:
            now = self.get_time()
            if now >= next_poll_time:
                next_poll_time = now + EXIT_POLL_INTERVAL_S
                for machine_id in [key for key in self._pids if self._processes.has_machine_exited(key)]:
                    self.model.end_machine(now, machine_id, "exit")
            self.apply_transitions()
            # Event loops round timers to a millisecond, so a shorter sleep would spin.
            await asyncio.sleep(max(0.001, min(next_poll_time, self.model.next_event_time) - self.get_time()))

    def apply_transitions(self) -> None:
        now = self.get_time()
        while transitions := self.model.advance(now):
            for transition in transitions:
                self._apply_transition(transition, now)
        sellable_count = self.model.count_sellable(now)
        if sellable_count != self._sellable_count:
            self._sellable_count = sellable_count
            self.write_audit_event("supply", time=now, sellable_count=sellable_count)

    def terminate_all_machines(self) -> None:
        for machine_id in list(self.model.running_machines):
            self.model.end_machine(self.get_time(), machine_id, "market_stop")
        self.apply_transitions()

    async def wait_for_notice(self, machine: MarketMachine) -> float:
        """Return the seconds between now and the termination that a notice announced."""
        if machine.noticed_at is None:
            await self._notice_events[machine.machine_id].wait()
        return max(0.0, machine.reclaim_at - self.get_time())

    def write_audit_event(self, event: str, **fields: object) -> None:
        self._audit_log.write({"time": self.get_time(), "event": event, **fields})

    def _apply_transition(self, transition: Transition, now: float) -> None:
        machine = transition.machine
        machine_id = machine.machine_id
        identity = create_identity(machine_id, machine.offering, machine.tags)
        details: dict[str, object] = {}
        match transition.kind:
            case "ready":
                return
            case "launch":
                details["revision"] = identity.revision
                try:
                    self._pids[machine_id] = self._processes.start_machine(
                        identity, machine.load_time_s, machine.slot_credential
                    )
                except OSError:
                    logger.exception("cannot start the process of machine %s", machine_id)
                    self.model.end_machine(now, machine_id, "exit")
            case "notice":
                details["deadline"] = machine.reclaim_at
                if notice_event := self._notice_events.get(machine_id):
                    notice_event.set()
            case "terminate":
                details["cause"] = machine.termination_cause
                if machine_id in self._pids:
                    self._processes.stop_machine(machine_id)
        self.write_audit_event(
            transition.kind,
            time=now,
            machine_id=machine_id,
            slot_id=identity.slot_id,
            zone=machine.offering.zone,
            capacity_type=machine.offering.capacity_type,
            machine_type=machine.offering.machine_type,
            reservation_id=machine.offering.reservation_id,
            pid=self._pids.get(machine_id),
            **details,
        )
        if transition.kind == "terminate":
            self._pids.pop(machine_id, None)
            self._notice_events.pop(machine_id, None)
