"""Chooses the processes that an event hits.

The choice depends only on the seed, the event, the slot records and who leads, so that all hosts of a run
agree on it without commanding one another.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Iterable, Sequence, Set

import msgspec

from spotmesh.config.security import SecurityConfig
from spotmesh.protocol.slots import SlotRecord
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.sim.cluster.layout import Instance
from spotmesh.sim.scenario.events import Count

ROLES_WITH_LEADER = ("controller", "store", "ledger", "ledger_store")
LEADER_TIMEOUT_S = 1.5


class _LeaderStatus(msgspec.Struct):
    is_leader: bool = False
    """From store members and ledger servers."""
    source: str = ""
    """From controllers."""


def order_targets(
    names: Iterable[str], salt: str, *, leader: str | None = None, last_names: Set[str] = frozenset()
) -> list[str]:
    """Shuffle names by salt, with leader first and last_names last. Other names do not affect the order."""
    return sorted(
        names,
        key=lambda name: (
            name != leader,
            name in last_names,
            hashlib.sha256(f"{salt}/{name}".encode()).digest(),
        ),
    )


def take_targets(names: list[str], count: Count) -> list[str]:
    return names if count == "all" else names[:count]


def list_ready_replicas(slots: Iterable[SlotRecord], zones: Set[tuple[str, str]]) -> dict[str, SlotRecord]:
    """Return the ready replicas in zones, by machine ID."""
    return {
        slot.machine_id: slot
        for slot in slots
        if slot.machine_id and slot.state == "ready" and (slot.offering.region, slot.offering.zone) in zones
    }


async def find_leader(instances: Sequence[Instance], security: SecurityConfig) -> str | None:
    """Return the first instance that says it leads, or None after LEADER_TIMEOUT_S."""

    async def query_instance(instance: Instance) -> str | None:
        with contextlib.suppress(AdminError):
            body = await call_admin(
                instance.get_address("admin"), security, "/status", timeout_s=LEADER_TIMEOUT_S
            )
            status = msgspec.json.decode(body, type=_LeaderStatus)
            if status.is_leader or status.source == "leader":
                return instance.name
        return None

    tasks = [asyncio.create_task(query_instance(instance)) for instance in instances]
    try:
        for reply in asyncio.as_completed(tasks):
            if name := await reply:
                return name
        return None
    finally:
        for task in tasks:
            task.cancel()
