"""Chooses an overflow agent for a request that no replica has room for."""

from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.auth.residency import Residency
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import FAR_DELAY_S


class OverflowLinks:
    def __init__(self, residency: Residency) -> None:
        self._residency = residency
        self.links: list[ReplicaLink] = []
        """Those that take new streams."""
        self.affordable_share = 1.0
        """Of each agent's limit, within max_hourly_cost."""
        self.is_fleet_empty = False
        """The directory lists no ready replica."""

    @property
    def replaces_fleet(self) -> bool:
        """A router that is only cut off from the fleet must leave its clients to the other routers."""
        return self.is_fleet_empty and self.affordable_share * self.stream_limit >= 1

    @property
    def stream_limit(self) -> int:
        return sum([link.stream_limit for link in self.links])

    def choose_link(self, request: CompletionRequest, failed_link: object = None) -> ReplicaLink | None:
        """Flex never overflows. A far agent needs room to spare, since its rejection could come too late."""
        if request.is_flex or not self.links:
            return None
        links = [
            link
            for link in self._residency.select_links(request.api_key_id, self.links)
            if link is not failed_link
            and link.is_ready
            and link.load.stream_count + request.choice_count <= self.affordable_share * link.stream_limit
            and link.load.prefill_wait_s < link.load.bounds.short_prefill_wait_s
            and (link.round_trip_s <= FAR_DELAY_S or link.load.has_room_for_all_workers())
        ]
        return min(links, key=lambda link: link.load.cost, default=None)
