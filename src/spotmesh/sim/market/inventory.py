"""A market's machines as its API shows them. No I/O and no clock.

The model knows only running and ended machines. This adds what clouds other than EC2 do: they accept a launch
that they will refuse, keep an ended machine until it is deleted, and drop a deleted one from their listings.
"""

import math
from collections.abc import Mapping

from spotmesh.protocol.slots import Offering
from spotmesh.providers.market.api import MachineDescription
from spotmesh.sim.market.model import RegionMarket
from spotmesh.sim.market.types import MarketMachine, StockoutError


class Inventory:
    def __init__(self, model: RegionMarket) -> None:
        self._model = model
        self._spec = model.spec
        self._refused_machines: dict[str, MarketMachine] = {}
        """By machine ID. They never run, and terminated_at is the time of the refusal."""
        self._deleted_at: dict[str, float] = {}

    def launch_machine(
        self, now: float, token: str, offering: Offering, tags: Mapping[str, str], slot_credential: str
    ) -> MachineDescription:
        refused_id = f"{self._model.region}-refused-{token}"
        if refused_id in self._refused_machines:
            [description] = self.get_machine(now, refused_id)
            return description
        try:
            machine = self._model.launch_machine(now, token, offering, tags)
        except StockoutError:
            if self._spec.refusal_delay_s is None:
                raise
            refused_at = now + self._spec.refusal_delay_s
            machine = MarketMachine(
                refused_id, token, offering, tags, now, math.inf, terminated_at=refused_at
            )
            self._refused_machines[refused_id] = machine
        machine.slot_credential = slot_credential
        return self.describe_machine(machine, now)

    def is_refused(self, machine_id: str) -> bool:
        """Whether its launch was refused or will be."""
        return machine_id in self._refused_machines

    def list_machines(self, now: float) -> list[MachineDescription]:
        recent_machines = {machine for machine, _ in self._model.list_machines(now)}
        candidates = self._model.machines.values() if self._spec.stops_machines else recent_machines
        view_time, descriptions = now - self._spec.list_delay_s, []
        for machine in (*candidates, *self._refused_machines.values()):
            description = self.describe_machine(machine, view_time)
            is_retained = self._spec.lists_terminated_machines and machine in recent_machines
            if machine.launched_at <= view_time and (is_retained or not description.is_terminated):
                descriptions.append(description)
        return descriptions

    def get_machine(self, now: float, machine_id: str) -> list[MachineDescription]:
        """Return no description for an ID that never existed."""
        machine = self._model.get_machine(now, machine_id) or self._refused_machines.get(machine_id)
        return [self.describe_machine(machine, now)] if machine else []

    def terminate_machine(self, now: float, machine_id: str) -> None:
        self._model.terminate_machine(now, machine_id)
        self._deleted_at.setdefault(machine_id, now)

    def describe_machine(self, machine: MarketMachine, time: float) -> MachineDescription:
        has_ended = machine.terminated_at is not None and machine.terminated_at <= time
        is_deleted = self._deleted_at.get(machine.machine_id, math.inf) <= time
        is_terminated = is_deleted or (has_ended and not self._spec.stops_machines)
        is_refused = self.is_refused(machine.machine_id)
        # The reply to a launch does not reveal whether it will be refused.
        is_undecided = is_refused or (self._spec.refusal_delay_s is not None and time == machine.launched_at)
        return MachineDescription(
            machine.machine_id,
            machine.offering,
            dict(machine.tags),
            machine.launched_at,
            is_terminated,
            is_provisioning=is_undecided and not has_ended and not is_terminated,
            is_stopped=has_ended and not is_terminated,
            is_refused=is_refused and has_ended,
        )
