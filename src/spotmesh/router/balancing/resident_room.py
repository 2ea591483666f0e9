"""Moves requests that may run elsewhere out of a full geography, to which other keys are limited. No I/O.

Costs alone do so for single requests. A conversation, however, stays on its replica until that is full.
"""

from collections import defaultdict

from spotmesh.router.auth.residency import Residency
from spotmesh.router.balancing.capacity_rules import CapacityRules, Placement, has_capacity
from spotmesh.router.balancing.sampling import get_cost, sample_links
from spotmesh.router.replicas.fleet_load import compute_stream_utilization
from spotmesh.router.replicas.link import ReplicaLink

FULL_UTILIZATION = 0.88
MIN_UTILIZATION_GAP = 0.03
"""A move is a cache miss, so the noise between two equally full geographies must cause none."""


class ResidentRoom:
    def __init__(self, residency: Residency, rules: CapacityRules) -> None:
        self.alternatives: dict[ReplicaLink, list[ReplicaLink]] = {}
        """For each link of a full geography that some key is limited to, the links of emptier geographies."""
        self._residency = residency
        self._rules = rules

    def set_links(self, links: list[ReplicaLink]) -> None:
        self.alternatives = {}
        if not self._residency.named_geographies:
            return
        groups: defaultdict[str | None, list[ReplicaLink]] = defaultdict(list)
        for link in links:
            groups[self._residency.get_geography(link.entry.region)].append(link)
        utilizations = {
            name: compute_stream_utilization([link.load for link in group]) for name, group in groups.items()
        }
        for name in self._residency.named_geographies.intersection(groups):
            if utilizations[name] > FULL_UTILIZATION:
                max_utilization = utilizations[name] - MIN_UTILIZATION_GAP
                others = [
                    link for each in groups if utilizations[each] < max_utilization for link in groups[each]
                ]
                self.alternatives |= dict.fromkeys(groups[name], others)

    def choose_alternative(self, link: ReplicaLink, placement: Placement) -> ReplicaLink | None:
        """Return a replica with spare capacity that the request should use instead of link."""
        if not (others := self.alternatives.get(link)):
            return None
        request = placement.request
        candidates = [
            other
            for other in sample_links(self._residency.select_links(request.api_key_id, others))
            if other.load.has_idle_queue()
            and other.load.has_stream_room(request.choice_count, other.load.bounds.rated_streams)
            and has_capacity(other, placement, is_holder=False)
            and not self._rules.get_impairment(other, placement, is_holder=False)
        ]
        return min(candidates, key=get_cost, default=None)
