"""The state of a market's zones: spot capacity by machine type, and the faults in force."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from spotmesh.sim.market.types import MarketMachine
from spotmesh.sim.scenario.events import ApiOutageEvent, BootFailureEvent, StockoutEvent

ZoneFault = StockoutEvent | ApiOutageEvent | BootFailureEvent


@dataclass(slots=True)
class Pool:
    """The spot capacity of one machine type in one zone."""

    trace_capacity: int
    capacity_changes: Iterator[tuple[float, int]]
    spot_machines: dict[str, MarketMachine] = field(default_factory=dict)
    capacity_limits: list[int] = field(default_factory=list)
    """One entry per reclaim event in force."""

    @property
    def capacity(self) -> int:
        return min([self.trace_capacity, *self.capacity_limits])

    def list_unselected_machines(self) -> list[MarketMachine]:
        return [machine for machine in self.spot_machines.values() if machine.reclaim_at == math.inf]


@dataclass(slots=True)
class Zone:
    pools: dict[str, Pool]
    """By machine type."""
    faults: list[ZoneFault] = field(default_factory=list)

    @property
    def has_boot_failure(self) -> bool:
        return any(isinstance(fault, BootFailureEvent) for fault in self.faults)
