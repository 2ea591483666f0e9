"""What the spot fleet can lose within one load time, and what each pool adds to that risk."""

import math
from collections import defaultdict
from collections.abc import Sequence

from spotmesh.policy.hazard import HazardModel
from spotmesh.policy.headroom import LossSource
from spotmesh.policy.topology import Topology

REACTION_TIME_S = 10.0
"""A replica stops taking requests this long before its death, or its successor starts this much late."""
MIN_WINDOW_SHARE = 0.25
"""Even a notice longer than the load time leaves this share of it exposed: notices can be missed."""
MAX_EXPONENT = 50.0
MAX_FACTOR = math.exp(MAX_EXPONENT)
"""Keeps the odds finite."""


def get_exposed_time_s(load_time_s: float, warning_s: float) -> float:
    """Return how long a replica is missing if its successor is launched `warning_s` before its death."""
    return max(load_time_s - warning_s, MIN_WINDOW_SHARE * load_time_s) + REACTION_TIME_S


class Exposure:
    """Loss probabilities at one moment.

    Each is divided among four shocks: to the pool alone, to its type in all zones of the region, to all types
    in its zone, and to the whole region.
    """

    def __init__(self, topology: Topology, hazard: HazardModel) -> None:
        self._topology = topology
        self._total_loss_share, self._partial_loss_fraction = hazard.get_severity()
        # Successors are launched near the start of a drop, on average this long before the notices.
        lead_s = hazard.get_drop_duration_s() / 2
        self.probabilities = []
        for pool, rate_per_s in enumerate(hazard.rates_per_s):
            notice_s = topology.regions[topology.region_by_pool[pool]].notice_s
            exposed_s = get_exposed_time_s(topology.load_times_s[pool], notice_s + lead_s)
            self.probabilities.append(-math.expm1(-rate_per_s * exposed_s))
        self._zone_correlations = [hazard.get_correlation(region) for region in range(len(topology.regions))]
        self._type_correlations = [hazard.get_type_correlations(pool) for pool in topology.spot_pools]
        self._siblings = hazard.siblings
        self._mean_severity = (
            self._total_loss_share + (1 - self._total_loss_share) * self._partial_loss_fraction
        )

    def get_loss_sources(self, units: Sequence[float]) -> list[LossSource]:
        """`units` is the capacity in each spot pool."""
        sources: list[LossSource] = []
        offerings = self._topology.offerings
        for pools, across_zones in zip(
            self._topology.spot_pools_by_region, self._zone_correlations, strict=True
        ):
            own_probabilities = {pool: self.probabilities[pool] for pool in pools if units[pool]}
            shocks: defaultdict[tuple[str | None, str | None], list[tuple[float, int]]] = defaultdict(list)
            """By zone and type, where None stands for all: each member's probability, and its pool."""
            for pool, probability in own_probabilities.items():
                correlations = self._type_correlations[pool].items()
                across_types = max((item for other, item in correlations if units[other]), default=0.0)
                shocks[None, offerings[pool].machine_type].append(
                    (across_zones * (1 - across_types) * probability, pool)
                )
                if across_types:
                    shocks[offerings[pool].zone, None].append(
                        ((1 - across_zones) * across_types * probability, pool)
                    )
                    shocks[None, None].append((across_zones * across_types * probability, pool))
            sources += [
                self._build_shock(item, units, own_probabilities) for item in shocks.values() if item[1:]
            ]
            sources += [
                self._split_by_severity(item, units[pool]) for pool, item in own_probabilities.items()
            ]
        return sources

    def _build_shock(
        self, members: list[tuple[float, int]], units: Sequence[float], own_probabilities: dict[int, float]
    ) -> LossSource:
        """A shock that takes a pool also takes each riskier member. Subtract it from `own_probabilities`."""
        remaining_units = sum(units[pool] for _, pool in members)
        shared_probability = 0.0
        outcomes: list[tuple[float, int]] = []
        for probability, pool in sorted(members):
            if remaining_units > units[pool]:
                outcomes += self._split_by_severity(probability - shared_probability, remaining_units)
                shared_probability = probability
            own_probabilities[pool] -= shared_probability
            remaining_units -= units[pool]
        return outcomes

    def get_risk_odds(self, pool: int, units: Sequence[float], extra_units: float, tilt: float) -> float:
        """Return the odds that `pool`, with `extra_units` more, is among the losses in a shortfall.

        By the saddlepoint approximation, a shortfall multiplies the odds of losing n units by exp(tilt * n).
        One more unit in the pool then adds 1 / (1 + odds) units of dependable capacity.
        """
        tilt *= self._mean_severity
        probabilities = self.probabilities
        probability = probabilities[pool]
        across_zones = self._zone_correlations[self._topology.region_by_pool[pool]]
        sibling_factor = type_factor = 1.0
        for other in self._siblings[pool]:
            if units[other]:
                joint_share = across_zones * min(probabilities[other] / probability, 1.0)
                sibling_factor += joint_share * math.expm1(min(tilt * units[other], MAX_EXPONENT))
        for other, across_types in self._type_correlations[pool].items():
            if units[other]:
                joint_share = across_types * min(probabilities[other] / probability, 1.0)
                type_factor *= 1 + joint_share * math.expm1(min(tilt * units[other], MAX_EXPONENT))
        own_factor = math.exp(min(tilt * (units[pool] + extra_units), MAX_EXPONENT))
        return probability / (1 - probability) * own_factor * sibling_factor * min(type_factor, MAX_FACTOR)

    def _split_by_severity(self, probability: float, units: float) -> list[tuple[float, int]]:
        total_probability = probability * self._total_loss_share
        partial_loss = math.ceil(self._partial_loss_fraction * units)
        return [(total_probability, math.ceil(units)), (probability - total_probability, partial_loss)]
