"""A worker's links as its cell sees them: the cell's own share, and the others for overflow. No I/O.

Conversations move slowly, so a cell must fill its share evenly before a shortage and not during it.
"""

import math
import random

from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.auth.residency import Residency
from spotmesh.router.balancing.cells import MAX_LOCAL_UTILIZATION, CellPlan
from spotmesh.router.balancing.revision_groups import RevisionGroups
from spotmesh.router.balancing.sampling import SAMPLE_SIZE, sample_links
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import NO_NOTICE

SHARE_ROUND_TRIP_WEIGHT = 0.1
"""Within the share, distance only breaks ties."""
OVERFLOW_COST_S = 0.15
"""Added outside the share. It outweighs the usual differences between prefill queues."""
OVERFLOW_SAMPLE_SIZE = 2


class CellLinks:
    def __init__(self, residency: Residency, groups: RevisionGroups) -> None:
        self._groups = groups
        self._residency = residency
        self.plan = CellPlan(frozenset(), 1, frozenset())
        self._share_links: list[ReplicaLink] = []
        self._overflow_links: list[ReplicaLink] = []
        self._share_utilization = math.inf

    def set_links(self, links: list[ReplicaLink], *, has_reuse: bool) -> None:
        self._share_links, self._overflow_links = [], []
        for link in links:
            slot_id = link.entry.slot_id
            is_in_share = slot_id in self.plan.share_slot_ids
            if not has_reuse:
                link.load.set_distance_cost(link.round_trip_s)
            elif is_in_share:
                link.load.set_distance_cost(SHARE_ROUND_TRIP_WEIGHT * link.round_trip_s)
            else:
                link.load.set_distance_cost(link.round_trip_s + OVERFLOW_COST_S)
            if link.load.remaining_s == NO_NOTICE and slot_id in self.plan.slot_ids:
                (self._share_links if is_in_share else self._overflow_links).append(link)
        if has_reuse:
            # Idle replicas have equal costs, and the first would otherwise cache every conversation.
            random.shuffle(self._share_links)
        stream_count = sum([link.load.stream_count for link in self._share_links])
        rated_count = sum([link.load.bounds.rated_streams for link in self._share_links])
        self._share_utilization = stream_count / rated_count if rated_count else math.inf

    def sample_lasting_links(self, request: CompletionRequest) -> list[ReplicaLink]:
        """A conversation belongs on a replica without a notice, which the cell's other workers reach too."""
        share_links = self._residency.select_links(request.api_key_id, self._share_links)
        overflow_links = self._residency.select_links(request.api_key_id, self._overflow_links)
        if self._groups.is_active:
            share_links = self._groups.filter_links(share_links, request.is_canary)
            overflow_links = self._groups.filter_links(overflow_links, request.is_canary)
        sample = sample_links(share_links)
        return sample + sample_links(overflow_links, max(OVERFLOW_SAMPLE_SIZE, SAMPLE_SIZE - len(sample)))

    def is_busy_overflow(self, link: ReplicaLink) -> bool:
        """Return whether the link is in another cell's share, and busier than this cell's share."""
        rated_streams = link.load.bounds.rated_streams
        mean_count = self._share_utilization * rated_streams
        # One standard deviation above the mean, so that chance alone moves few conversations.
        return (
            link.load.stream_count > max(mean_count + mean_count**0.5, MAX_LOCAL_UTILIZATION * rated_streams)
            and link.entry.slot_id not in self.plan.share_slot_ids
            and link.load.remaining_s == NO_NOTICE
        )
