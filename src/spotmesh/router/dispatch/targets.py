"""Chooses the replica on which a stream continues, after a cut, a stall or a slowdown alike."""

import enum
from typing import NamedTuple

from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.dispatch.attribution import FailureAttribution
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.stream import Stream


class Drawback(enum.Enum):
    NONE = enum.auto()
    NOTICE = enum.auto()
    """The replica may end before the answer does, and then hands it over again."""
    RESTART = enum.auto()
    """The replica has another revision, so the answer, of which the client has seen nothing, starts again."""


class Target(NamedTuple):
    link: ReplicaLink
    drawback: Drawback = Drawback.NONE


class TargetChooser:
    def __init__(self, balancer: Balancer, attribution: FailureAttribution, links: set[ReplicaLink]) -> None:
        self.missing_revisions: set[tuple[str, int]] = set()
        """With the ID of the API key, for each stream whose revision has no link. LinkSubset takes them."""
        self._balancer = balancer
        self._attribution = attribution
        self._links = links
        self._reserve_links: list[ReplicaLink] | None = None

    def clear_cache(self) -> None:
        """Call on every tick, and when a link opens or closes."""
        self._reserve_links = None

    def choose_target(self, stream: Stream) -> Target | None:
        """Never returns the stream's current link. A replica with a drawback is better than a failure."""
        link = self._attribution.choose_resume_link(stream)
        if link is not None and link is not stream.link:
            return Target(link)
        if not stream.is_resume:
            return None
        reserve = self._choose_reserve_target(stream)
        if reserve is not None and reserve.drawback is Drawback.NONE:
            return reserve
        if not stream.token_count or self._has_revision(stream):
            return reserve
        link = self._balancer.choose_for_restart(stream) if stream.can_restart else None
        if link is not None and link is not stream.link:
            return Target(link, Drawback.RESTART)
        self.missing_revisions.add((stream.revision, stream.request.api_key_id))
        return reserve

    def _choose_reserve_target(self, stream: Stream) -> Target | None:
        """Choose among the replicas that get no new requests: draining, retiring, or under notice."""
        if self._reserve_links is None:
            self._reserve_links = [link for link in self._links if self._balancer.is_reserve_link(link)]
        targets = [
            Target(link, Drawback.NONE if self._balancer.has_time_for(stream, link) else Drawback.NOTICE)
            for link in self._reserve_links
            if self._can_take_stream(link, stream)
        ]

        def get_rank(target: Target) -> tuple[bool, bool, float]:
            link, has_notice = target.link, target.drawback is Drawback.NOTICE
            return has_notice, stream.has_left(link), -link.load.remaining_s if has_notice else link.load.cost

        return min(targets, key=get_rank, default=None)

    def _can_take_stream(self, link: ReplicaLink, stream: Stream) -> bool:
        load, request = link.load, stream.request
        return (
            link is not stream.link
            and (link.is_ready or link.is_draining)
            and load.remaining_s > 0
            and stream.can_continue_on(link)
            and load.has_stream_room(request.choice_count, load.bounds.max_streams)
            and (not stream.is_evictable or load.has_spare_streams(1))
            and self._balancer.residency.permits_link(request.api_key_id, link)
            # A new answer avoids a revision that a rollout or a rollback removes, while any other serves.
            and bool(stream.token_count or link.is_ready or not self._balancer.list_permitted_links(request))
        )

    def _has_revision(self, stream: Stream) -> bool:
        """Return whether a replica could finish the answer without a restart, once it has room."""
        return any(
            stream.can_continue_on(link)
            and link is not stream.link
            and self._balancer.has_time_for(stream, link)
            for link in self._balancer.list_permitted_links(stream.request)
        )
