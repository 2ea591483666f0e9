"""What the spot fleet can lose within one load time, and what each zone adds to that risk."""

import math
from collections.abc import Sequence

from spotmesh.config.service import FleetConfig
from spotmesh.policy.hazard import HazardModel
from spotmesh.policy.headroom import LossSource
from spotmesh.policy.topology import Topology

REACTION_TIME_S = 10.0
"""A replica stops taking requests this long before its death, or its successor starts this much late."""
MIN_WINDOW_SHARE = 0.25
"""Even a notice longer than the load time leaves this share of it exposed: notices can be missed."""


def get_exposed_time_s(config: FleetConfig, warning_s: float) -> float:
    """Return how long a replica is missing if its successor is launched `warning_s` before its death."""
    load_time_s = config.replica.load_time_s
    return max(load_time_s - warning_s, MIN_WINDOW_SHARE * load_time_s) + REACTION_TIME_S


class Exposure:
    """Loss probabilities at one moment. Each is partly the zone's own, and partly shared by its region."""

    def __init__(self, config: FleetConfig, topology: Topology, hazard: HazardModel) -> None:
        self._topology = topology
        self._total_loss_share, self._partial_loss_fraction = hazard.get_severity()
        # Successors are launched near the start of a drop, on average this long before the notices.
        lead_s = hazard.get_drop_duration_s() / 2
        self.probabilities = [0.0] * topology.zone_count
        self._correlations = [hazard.get_correlation(region) for region in range(len(topology.regions))]
        for region, zones in zip(topology.regions, topology.zones_by_region, strict=True):
            exposed_s = get_exposed_time_s(config, region.notice_s + lead_s)
            for zone in zones:
                self.probabilities[zone] = -math.expm1(-hazard.rates_per_s[zone] * exposed_s)
        self._mean_severity = (
            self._total_loss_share + (1 - self._total_loss_share) * self._partial_loss_fraction
        )

    def get_loss_sources(self, counts: Sequence[int]) -> list[LossSource]:
        """A shared shock that takes a zone also takes each sibling with a higher probability."""
        sources: list[LossSource] = []
        probabilities = self.probabilities
        for zones, correlation in zip(self._topology.zones_by_region, self._correlations, strict=True):
            used_zones = sorted((zone for zone in zones if counts[zone]), key=probabilities.__getitem__)
            remaining_count = sum(counts[zone] for zone in used_zones)
            shared_probability = 0.0
            shock: list[tuple[float, int]] = []
            for zone in used_zones:
                if remaining_count > counts[zone]:
                    probability = correlation * probabilities[zone] - shared_probability
                    shock += self._split_by_severity(probability, remaining_count)
                    shared_probability += probability
                sources.append(
                    self._split_by_severity(probabilities[zone] - shared_probability, counts[zone])
                )
                remaining_count -= counts[zone]
            if shock:
                sources.append(shock)
        return sources

    def get_risk_odds(self, zone: int, counts: Sequence[int], extra_count: int, tilt: float) -> float:
        """Return the odds that `zone`, with `extra_count` more replicas, is among the losses in a shortfall.

        By the saddlepoint approximation, a shortfall multiplies the odds of losing n replicas by
        exp(tilt * n). One more replica in the zone then adds 1 / (1 + odds) replicas of dependable capacity.
        """
        tilt *= self._mean_severity
        region = self._topology.region_by_pool[zone]
        probability = self.probabilities[zone]
        exponent = tilt * (counts[zone] + extra_count)
        sibling_factor = 1.0
        for sibling in self._topology.zones_by_region[region]:
            if sibling != zone and counts[sibling]:
                joint_share = self._correlations[region] * min(self.probabilities[sibling] / probability, 1.0)
                sibling_factor += joint_share * math.expm1(min(tilt * counts[sibling], 50.0))
        return probability / (1 - probability) * math.exp(min(exponent, 50.0)) * sibling_factor

    def _split_by_severity(self, probability: float, count: int) -> list[tuple[float, int]]:
        total_probability = probability * self._total_loss_share
        partial_loss = math.ceil(self._partial_loss_fraction * count)
        return [(total_probability, count), (probability - total_probability, partial_loss)]
