"""Decides whether a router's outage is its own, so that its clients are better served elsewhere. No I/O.

An outage is the router's own if another router has served throughout MIN_OVERLAP_S of it, or if the router is
on the smaller side of a network split. In any other outage, a refusal with Retry-After tells clients more
than a failed connection. See journal/decisions/isolated-routers.md.
"""

import enum
from collections.abc import Collection, Mapping, Set
from dataclasses import dataclass

from spotmesh.router.telemetry.messages import Dependency

MIN_OVERLAP_S = 1.5
"""An outage of the whole service begins and ends at slightly different times for each router."""


class Contact(enum.Enum):
    REACHED = enum.auto()
    """The host replied, if only by refusing the connection."""
    SILENT = enum.auto()


@dataclass(frozen=True, slots=True)
class Probe:
    """The result of one call to a peer, which is another router or a controller."""

    sent_at: float
    contact: Contact
    uptimes_s: Mapping[Dependency, float]
    """For how long the peer has served with each dependency. It omits those that it lacks."""


@dataclass(frozen=True, slots=True)
class Members:
    """The admin addresses in the configuration."""

    own_address: str
    router_addresses: Set[str]
    controller_addresses: Set[str]

    @property
    def peer_addresses(self) -> Set[str]:
        """Empty for a service's only router, whose clients have no alternative."""
        other_routers = self.router_addresses - {self.own_address}
        return other_routers | self.controller_addresses if other_routers else set()


def is_own_outage(
    dependency: Dependency, started_at: float, members: Members, probes: Mapping[str, Probe]
) -> bool:
    """The router has lacked dependency since started_at. probes has the latest result for each peer."""
    current = {address: probe for address, probe in probes.items() if probe.sent_at >= started_at}
    overlaps_s = (
        min(probe.sent_at - started_at, probe.uptimes_s.get(dependency, 0.0)) for probe in current.values()
    )
    silent = {address for address, probe in current.items() if probe.contact is Contact.SILENT}
    return max(overlaps_s, default=0.0) >= MIN_OVERLAP_S or _is_smaller_side(members, silent)


def _is_smaller_side(members: Members, silent_addresses: Set[str]) -> bool:
    """At most one side of a split in two qualifies, and only if the other side has a router."""
    own_side = {members.own_address, *members.peer_addresses} - silent_addresses
    return not silent_addresses.isdisjoint(members.router_addresses) and (
        _rank_side(own_side) < _rank_side(silent_addresses)
    )


def _rank_side(addresses: Collection[str]) -> tuple[int, str]:
    return len(addresses), max(addresses)
