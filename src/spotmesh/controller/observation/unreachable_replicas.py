"""The revisions, and the single replicas of reachable zones, to which no router has a link. No I/O.

A missing link is evidence while a router that reads the slot records must be dialing the replica.
"""

from collections.abc import Collection, Iterable, Sequence

from spotmesh.controller.observation.unreachable_zones import (
    LINK_TIMEOUT_S,
    format_zone,
    is_every_replica_dialed,
)
from spotmesh.protocol.control import MIN_LINK_COUNT, NO_REPLICA_REASON, AgentReport, DemandReport

REPLICA_LINK_TIMEOUT_S = 2 * LINK_TIMEOUT_S
"""Longer than a zone's, because one worker may have to be replaced, or to repeat a dial that timed out."""


class UnreachableReplicas:
    def __init__(self, router_names: Collection[str]) -> None:
        self.durations_s: dict[str, float] = {}
        """By slot ID, for how long each unreachable replica has been dialed without success."""
        self.unlinked_revisions: set[str] = set()
        """Those with ready replicas, none of which has a link. Their image may block the routers."""
        self._router_names = set(router_names)
        self._unlinked_since: dict[str, float] = {}

    def update_replicas(
        self, agent_reports: Sequence[AgentReport], router_reports: Iterable[DemandReport], now: float
    ) -> None:
        """`agent_reports` are those of the ready replicas whose addresses are stored."""
        dialing_names = {
            item.router_name
            for item in router_reports
            if item.is_directory_current and item.unready_reason in (None, NO_REPLICA_REASON)
        }
        is_dialed = is_every_replica_dialed(agent_reports, dialing_names, self._router_names)
        linked = [item.identity for item in agent_reports if item.router_link_count != 0]
        unlinked = {
            item.identity.slot_id: item.identity for item in agent_reports if item.router_link_count == 0
        }
        zones = {format_zone(item.offering) for item in linked}
        revisions = {item.revision for item in unlinked.values()} - {item.revision for item in linked}
        self.unlinked_revisions = revisions
        # Only a link shows a recovery.
        self.durations_s = {
            slot_id: item for slot_id, item in self.durations_s.items() if slot_id in unlinked
        }
        # A large fleet's replica may be dialed by one router only, and the zone's links may be another's.
        is_dialed_by_all = len(linked) < MIN_LINK_COUNT or len(dialing_names) == 1
        self._unlinked_since = {
            slot_id: self._unlinked_since.get(slot_id, now)
            for slot_id, identity in unlinked.items()
            if is_dialed
            and format_zone(identity.offering) in zones
            and (is_dialed_by_all or identity.revision in revisions)
        }
        for slot_id, time in self._unlinked_since.items():
            if now - time >= REPLICA_LINK_TIMEOUT_S:
                self.durations_s[slot_id] = now - time
