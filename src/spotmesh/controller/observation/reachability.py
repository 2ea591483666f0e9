"""The zones, revisions and replicas whose agents report, but to which no router has a link. No I/O.

A worker links to a subset of the replicas, so a missing link is evidence only while a worker must be dialing.
Each router dials one replica in every region, and each replica has a home worker, which may be in any router.
"""

from collections.abc import Collection, Iterable, Sequence

from spotmesh.controller.observation.outages import RETENTION_S, OutageHistory
from spotmesh.protocol.control import (
    MIN_LINK_COUNT,
    NO_REPLICA_REASON,
    AgentReport,
    DemandReport,
    MachineIdentity,
)
from spotmesh.protocol.slots import Offering, SlotRecord

LINK_TIMEOUT_S = 10.0
"""For a zone."""
REPLICA_LINK_TIMEOUT_S = 20.0
"""Longer, because one worker may have to be replaced, or to repeat a dial that timed out."""
UNDIALED_TIMEOUT_S = 45.0
"""For a replica that no worker may be dialing. It serves nobody, and a successor is likely to get a link."""
MAX_UNDIALED_SHARE = 0.1
"""Bounds the successors of such replicas, which are needless if a stopped router is the only cause."""


def format_zone(offering: Offering) -> str:
    return f"{offering.region}/{offering.zone}"


class Reachability:
    def __init__(self, router_names: Collection[str]) -> None:
        self.unlinked_revisions: set[str] = set()
        """Those with ready replicas, none of which has a link. Their image may block the routers."""
        self._router_names = set(router_names)
        self._unlinked_names: set[str] = set()
        self._dialed_since: dict[tuple[str, float], float] = {}
        """By unlinked slot, zone or region, and by the timeout that its evidence allows."""
        self._failures: dict[str, tuple[float, float]] = {}
        """When each passed its timeout, and was last seen unlinked. A router's absence ends no failure."""
        self._outages = OutageHistory()
        """The failures while routers dialed, and reached others."""

    def update_links(
        self, agent_reports: Sequence[AgentReport], router_reports: Iterable[DemandReport], now: float
    ) -> None:
        """`agent_reports` are those of the ready replicas whose addresses are stored."""
        linked = [item.identity for item in agent_reports if item.router_link_count != 0]
        unlinked = [item.identity for item in agent_reports if item.router_link_count == 0]
        self.unlinked_revisions = {item.revision for item in unlinked} - {item.revision for item in linked}
        linked_names = {name for item in linked for name in _list_domains(item)}
        self._unlinked_names = {name for item in unlinked for name in _list_domains(item)} - linked_names
        self._failures = {
            name: (failed_at, now if name in self._unlinked_names else seen_at)
            for name, (failed_at, seen_at) in self._failures.items()
            if name not in linked_names and now - seen_at < RETENTION_S
        }
        self._outages.remove_expired(now)
        keys = self._list_timeouts(unlinked, len(linked), router_reports)
        self._dialed_since = {key: self._dialed_since.get(key, now) for key in keys}
        for (name, timeout_s), time in self._dialed_since.items():
            if now - time >= timeout_s:
                failed_at, _ = self._failures.setdefault(name, (now, now))
                if linked and timeout_s < UNDIALED_TIMEOUT_S:
                    self._outages.record_outage(name, failed_at, now - time, now)

    def _list_timeouts(
        self, unlinked: list[MachineIdentity], linked_count: int, router_reports: Iterable[DemandReport]
    ) -> list[tuple[str, float]]:
        """Attribute each missing link to the domains that explain it."""
        dialing_names = {
            item.router_name
            for item in router_reports
            if item.is_directory_current and item.unready_reason in (None, NO_REPLICA_REASON)
        }
        has_few_links = linked_count < MIN_LINK_COUNT
        is_dialed = has_few_links or self._router_names <= dialing_names
        timeouts, undialed_count = [], 0
        for item in unlinked if dialing_names else ():
            slot_id, zone, region = _list_domains(item)
            if region in self._unlinked_names:
                timeouts += [(region, LINK_TIMEOUT_S), (zone, LINK_TIMEOUT_S)]
            elif zone in self._unlinked_names:
                timeouts += [(zone, LINK_TIMEOUT_S)] if is_dialed else []
            # In a large fleet, its home router may have no route, and the zone's links be another's.
            elif is_dialed and (
                has_few_links or len(dialing_names) == 1 or item.revision in self.unlinked_revisions
            ):
                timeouts.append((slot_id, REPLICA_LINK_TIMEOUT_S))
            elif (undialed_count := undialed_count + 1) <= MAX_UNDIALED_SHARE * linked_count:
                timeouts.append((slot_id, UNDIALED_TIMEOUT_S))
        return timeouts

    def is_unreachable(self, replica: MachineIdentity | SlotRecord) -> bool:
        return replica.slot_id in self._failures or self.is_zone_unreachable(replica.offering)

    def is_zone_unreachable(self, offering: Offering) -> bool:
        return (zone := format_zone(offering)) in self._failures and zone in self._unlinked_names

    def is_zone_flapping(self, offering: Offering) -> bool:
        return format_zone(offering) in self._outages.flapping_times

    def is_suspect(self, offering: Offering) -> bool:
        """Whether the zone flaps, or it or its whole region was unreachable when last tried."""
        has_failed = format_zone(offering) in self._failures or offering.region in self._failures
        return has_failed or self.is_zone_flapping(offering)

    def get_zone_failure_s(self, offering: Offering, now: float) -> float:
        """Return for how long dials to the zone have failed, which may be the routers' own fault."""
        return now - self._dialed_since.get((format_zone(offering), LINK_TIMEOUT_S), now)

    def get_downtime_s(self, name: str) -> float:
        """Return for how long dials to a zone or slot have recently failed while others succeeded."""
        is_dialed = any((name, key) in self._dialed_since for key in (LINK_TIMEOUT_S, REPLICA_LINK_TIMEOUT_S))
        return self._outages.get_total_duration(name) if is_dialed and name in self._failures else 0.0


def _list_domains(identity: MachineIdentity) -> tuple[str, str, str]:
    return identity.slot_id, format_zone(identity.offering), identity.offering.region
