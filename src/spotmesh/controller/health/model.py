"""The health model: one availability per slot, and the conditions under which its machine may be removed.

A needless successor costs a few minutes of one machine, so availability falls within seconds. A needless
removal spreads an outage, so it waits for stronger evidence. Load is never evidence: a busy replica reports a
speed near 1. See journal/decisions/health-model.md.
"""

import enum
from dataclasses import dataclass, field

from spotmesh.controller.observation.agents import Agent
from spotmesh.protocol.slots import SlotRecord

SHARED_FAULT_TIMEOUT_S = 20.0
"""Replaces LOSS_TIMEOUT_S if the cause is probably not the machine's own, so no successor would help."""
MAX_DOWNTIME_S = 45.0
"""After this, a disconnected replica releases its slot. The floor must return in a load time plus 60 s."""
DISRUPTION_SHARE = 0.1
MIN_DISRUPTION_COUNT = 2


def get_disruption_limit(replica_count: int) -> float:
    """Return how many replicas may be removed for poor health per minute."""
    return max(MIN_DISRUPTION_COUNT, DISRUPTION_SHARE * replica_count)


class Removal(enum.Flag):
    NEVER = 0
    ONCE_REPLACED = enum.auto()
    """It serves some of the time, so it goes when the verified replicas suffice."""
    FOR_SLOT = enum.auto()
    """Its successor cannot start beside it."""
    AS_PROBE = enum.auto()
    """The same, but the whole fleet has the fault. One replica goes, to show whether a successor works."""
    EXPIRED = enum.auto()
    GONE = enum.auto()
    """It cannot serve again, so its removal disrupts nothing."""


@dataclass(slots=True)
class Health:
    """Of a slot that is loading or ready, in one pass."""

    record: SlotRecord
    agent: Agent | None
    is_reporting: bool
    was_available: bool
    availability: float = 1.0
    """The share of its rated load that the policy counts. At 0 the policy does not see the slot."""
    reason: str = ""
    removal: Removal = Removal.NEVER
    boot_failure: str = ""
    """Why it counts against its zone and its revision."""
    is_disconnected: bool = False
    """No router reaches it."""
    has_exited: bool = False
    may_finish_boot: bool = False
    """Its engine failed at its start, and may yet be ready in time."""
    is_slow: bool = False
    """Persistently, and beside its peers. It serves until a successor is ready."""

    def mark_unavailable(self, reason: str = "", removal: Removal = Removal.NEVER) -> None:
        self.availability = 0.0
        if removal:
            self.reason, self.removal = reason, self.removal | removal


@dataclass(slots=True)
class Assessment:
    slots: dict[str, Health] = field(default_factory=dict)
    unavailable_ids: set[str] = field(default_factory=set)
    silent_regions: set[str] = field(default_factory=set)
    """Where replicas fell silent without a known cause, and no agent reports. They may be cut off."""
    flapping_regions: set[str] = field(default_factory=set)
    """Where all replicas recently fell silent for a second time. Reports do not end this."""
