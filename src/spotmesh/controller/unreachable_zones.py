"""The zones whose agents report to this controller, but to whose replicas no router has a link. No I/O.

A worker links to a subset of the replicas, so one replica without a link proves nothing. But each worker
dials one replica in every region, and each replica is dialed by a home worker, which may be in any router.
"""

from collections.abc import Collection, Iterable, Sequence

from spotmesh.protocol.control import AgentReport, DemandReport
from spotmesh.protocol.slots import Offering

LINK_TIMEOUT_S = 10.0
RETENTION_S = 300.0
"""A zone stays suspect for this long after its last unreachable replica ended, unless a link opens."""


def _get_zone(offering: Offering) -> tuple[str, str]:
    return offering.region, offering.zone


class UnreachableZones:
    def __init__(self, router_names: Collection[str]) -> None:
        self._router_names = set(router_names)
        self._unlinked_durations_s: dict[tuple[str, str], float] = {}
        self._unreachable_at: dict[tuple[str, str], float] = {}
        self._unlinked_since: dict[tuple[str, str], float] = {}

    def update_zones(
        self, agent_reports: Sequence[AgentReport], router_reports: Iterable[DemandReport], now: float
    ) -> None:
        """`agent_reports` are those of the ready replicas whose addresses are stored."""
        serving_names = {report.router_name for report in router_reports if not report.unready_reason}
        linked = {_get_zone(item.identity.offering) for item in agent_reports if item.router_link_count != 0}
        unlinked = {_get_zone(item.identity.offering) for item in agent_reports} - linked
        if not serving_names:
            unlinked.clear()
        elif self._router_names - serving_names:
            linked_regions = {region for region, _ in linked}
            unlinked = {zone for zone in unlinked if zone[0] not in linked_regions}
        self._unlinked_since = {zone: self._unlinked_since.get(zone, now) for zone in unlinked}
        self._unlinked_durations_s = {zone: now - time for zone, time in self._unlinked_since.items()}
        self._unreachable_at = {
            zone: time
            for zone, time in self._unreachable_at.items()
            if zone not in linked and now - time < RETENTION_S
        } | {zone: now for zone, item in self._unlinked_durations_s.items() if item >= LINK_TIMEOUT_S}

    def is_unreachable(self, offering: Offering, min_duration_s: float = LINK_TIMEOUT_S) -> bool:
        return self._unlinked_durations_s.get(_get_zone(offering), 0.0) >= min_duration_s

    def was_recently_unreachable(self, offering: Offering) -> bool:
        return _get_zone(offering) in self._unreachable_at
