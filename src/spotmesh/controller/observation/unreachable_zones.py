"""The zones whose agents report to this controller, but to whose replicas no router has a link. No I/O.

A worker links to a subset of the replicas, so a missing link alone proves nothing. But each router
dials one replica in every region, and each replica is dialed by a home worker, which may be in any router.
"""

from collections.abc import Collection, Iterable, Sequence, Set

from spotmesh.controller.observation.outages import RETENTION_S, OutageHistory
from spotmesh.protocol.control import MIN_LINK_COUNT, NO_REPLICA_REASON, AgentReport, DemandReport
from spotmesh.protocol.slots import Offering

LINK_TIMEOUT_S = 10.0


def format_zone(offering: Offering) -> str:
    return f"{offering.region}/{offering.zone}"


def _is_dialing(report: DemandReport) -> bool:
    reason = report.unready_reason
    return not reason or (reason == NO_REPLICA_REASON and report.is_directory_current)


def is_every_replica_dialed(
    agent_reports: Sequence[AgentReport], dialing_names: Set[str], router_names: Set[str]
) -> bool:
    """Whether each replica is dialed by its home worker, or by a worker that has too few links."""
    linked_count = sum(item.router_link_count != 0 for item in agent_reports)
    return bool(dialing_names) and (router_names <= dialing_names or linked_count < MIN_LINK_COUNT)


class UnreachableZones:
    def __init__(self, router_names: Collection[str]) -> None:
        self._router_names = set(router_names)
        self._linked_at: dict[str, float] = {}
        self._unlinked_since: dict[str, float] = {}
        self._durations_s: dict[str, float] = {}
        """For the unreachable zones."""
        self._outages = OutageHistory()
        """Those that routers had while they reached other zones."""
        self._suspected_at: dict[str, float] = {}
        """By zone or region, when it was last unreachable. A link clears it."""

    def update_zones(
        self, agent_reports: Sequence[AgentReport], router_reports: Iterable[DemandReport], now: float
    ) -> None:
        """`agent_reports` are those of the ready replicas whose addresses are stored."""
        dialing_names = {report.router_name for report in router_reports if _is_dialing(report)}
        regions = {
            format_zone(item.identity.offering): item.identity.offering.region for item in agent_reports
        }
        linked = {
            format_zone(item.identity.offering) for item in agent_reports if item.router_link_count != 0
        }
        linked_regions, unlinked = {regions[zone] for zone in linked}, regions.keys() - linked
        is_dialed = is_every_replica_dialed(agent_reports, dialing_names, self._router_names)
        dialed = {
            zone for zone in unlinked if is_dialed or (dialing_names and regions[zone] not in linked_regions)
        }
        self._linked_at |= dict.fromkeys(linked, now)
        self._unlinked_since = {zone: self._unlinked_since.get(zone, now) for zone in dialed}
        # A router's absence shows neither that a zone has become unreachable, nor that it has recovered.
        self._durations_s = {zone: item for zone, item in self._durations_s.items() if zone in unlinked}
        self._outages.remove_expired(now)
        self._suspected_at = {
            name: time
            for name, time in self._suspected_at.items()
            if name not in linked and name not in linked_regions and now - time < RETENTION_S
        }
        for zone, time in self._unlinked_since.items():
            if now - time >= LINK_TIMEOUT_S:
                self._durations_s[zone] = now - time
                self._suspected_at[zone if regions[zone] in linked_regions else regions[zone]] = now
                if linked:
                    self._outages.record_outage(zone, self._linked_at.get(zone, 0.0), now - time, now)

    def is_unreachable(self, offering: Offering) -> bool:
        return bool(self._durations_s) and format_zone(offering) in self._durations_s

    def is_unusable(self, offering: Offering) -> bool:
        """Whether the zone is unreachable, or has been twice within RETENTION_S."""
        return self.is_unreachable(offering) or self._outages.is_flapping(format_zone(offering))

    def is_suspect(self, offering: Offering) -> bool:
        """Whether the zone is unusable, or it or its whole region was unreachable when last tried."""
        names = (format_zone(offering), offering.region)
        return self.is_unusable(offering) or any(name in self._suspected_at for name in names)

    def get_unreachable_duration(self, offering: Offering) -> float:
        """Return for how long the zone has been unreachable, which may be the routers' own fault."""
        return self._durations_s.get(format_zone(offering), 0.0)

    def get_outage_duration(self, offering: Offering) -> float:
        """Return for how long an unreachable zone was so, recently, while routers reached other zones."""
        return (
            self._outages.get_total_duration(format_zone(offering)) if self.is_unreachable(offering) else 0.0
        )
