"""Turns an availability target and the fleet's exposure into headroom, and into each pool's share of it."""

import math
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Overflow
from spotmesh.policy.counts import Counts
from spotmesh.policy.exposure import Exposure
from spotmesh.policy.forecast import Forecast
from spotmesh.policy.hazard import Ratio
from spotmesh.policy.headroom import compute_expected_shortfalls, compute_loss_distribution, find_headroom
from spotmesh.policy.storm import StormDetector
from spotmesh.policy.storm_reserve import StormReserve
from spotmesh.policy.topology import Topology
from spotmesh.policy.workload import AFFINITY_RESERVE_PER_COLD_LOAD

MODEL_PESSIMISM = 1.25
"""Predicted over actual unserved demand, on average over traces (journal/decisions/risk-policy.md).

It centers a week on the target, so half of the weeks exceed that. A fleet of several machine types learns
each pool from fewer replicas, and keeps this as a margin (journal/decisions/buying-capacity.md)."""
MAX_HEADROOM_SHARE = 0.7
"""With very few zones no amount of spot reaches the target, so headroom stops at this share of demand."""
SHORTFALL_MEMORY_S = 86400.0
TILT = 9.0
"""The tilt of Exposure.get_risk_odds() times the headroom: near ln(1 / probability of a shortfall)."""
NORMALIZATION_ROUNDS = 4
SURGE_SHARE = 0.6
"""When a storm begins, this share of its reserve is launched on top, for the waves that are still to come."""
STORM_WEIGHT_EXPONENT = 40.0
"""How quickly the learned hazards stop mattering to placement as their headroom falls below the reserve."""


class HeadroomSizer:
    def __init__(self, config: FleetConfig, topology: Topology) -> None:
        self.headroom = 0
        self.fallback_headroom = 0
        """Smaller than `headroom`: the part that is worth buying at the on-demand price."""
        self.shortfall_share = Ratio()
        """The mean share of demand that is unserved during a shortfall."""
        self.price_ratio = 1.0
        """The on-demand price over the spot price, per unit."""
        self._config = config
        self._topology = topology
        self._updated_at = -math.inf
        self._tilt = 0.0
        self._odds_scale = 1.0
        self._storm_reserve = StormReserve(config, topology)
        self._storm_weight = 0.0
        """How far placement follows the risk of storms, and not the learned hazards."""
        self._fleet_size = 1.0

    def update_headroom(
        self,
        now: float,
        exposure: Exposure,
        storm: StormDetector,
        units: Sequence[float],
        firm_units: float,
        forecast: Forecast,
        overflow: Overflow | None,
    ) -> None:
        """`units` is the capacity in each spot pool. `firm_units` is as in Counts."""
        policy, spot_units = self._config.policy, sum(units)
        self._fleet_size = max(spot_units, forecast.replicas - firm_units, 1.0)
        if policy.extra_replicas is not None or forecast.replicas <= 0:
            self.headroom = self.fallback_headroom = policy.extra_replicas or 0
            self._normalize_odds(exposure, units)
            return
        distribution = compute_loss_distribution(exposure.get_loss_sources(units), math.ceil(spot_units) + 1)
        shortfalls = compute_expected_shortfalls(distribution, forecast.deviation)
        self._size_by_risk(now, shortfalls, forecast)
        self._normalize_odds(exposure, units)
        economic_headroom = self.headroom
        self._add_storm_reserve(now, storm, forecast, firm_units)
        self.headroom += forecast.prior_headroom
        if overflow is not None:
            # A spare unit pays for itself where it is used more often than its price over the overflow's.
            probability = 1 / (self.price_ratio * overflow.price_ratio)
            economic_headroom = min(
                find_headroom(shortfalls[:-1] - shortfalls[1:], probability), economic_headroom
            )
            overflow_units = int(overflow.stream_count / self._config.replica.rated_streams)
            minimum = math.ceil(policy.min_headroom_share * forecast.replicas)
            self.headroom = max(self.headroom - overflow_units, economic_headroom, minimum)
            self.fallback_headroom = max(self.fallback_headroom - overflow_units, 0)

    def get_headroom_per_unit(self, exposure: Exposure, pool: int, held: Counts, extra_count: float) -> float:
        """Return the headroom that a unit of demand needs in `pool`, after `extra_count` more machines."""
        extra_units = extra_count * self._topology.units[pool]
        headroom = self._odds_scale * exposure.get_risk_odds(
            pool, held.units_by_pool, extra_units, self._tilt
        )
        if not self._storm_weight:
            return headroom
        reserve = self._storm_reserve.get_headroom_per_replica(
            pool, held.spot_units_by_region, extra_units, self._fleet_size
        )
        return headroom + self._storm_weight * (reserve - headroom)

    def _add_storm_reserve(
        self, now: float, storm: StormDetector, forecast: Forecast, firm_units: float
    ) -> None:
        """Raise the headroom to what storms need, since both kinds of loss draw on the same replicas."""
        policy, exposed_units = self._config.policy, max(forecast.replicas - firm_units, 0.0)
        unserved_share = (1 - policy.availability_target) / storm.get_time_share()
        unserved_share *= forecast.replicas / max(exposed_units, 1e-9)
        spot_share, fallback_share = (
            min(forecast.loss_factor * self._storm_reserve.find_share(share), MAX_HEADROOM_SHARE)
            for share in (unserved_share, unserved_share * self.price_ratio)
        )
        reserve = max(spot_share * exposed_units, policy.min_headroom_share * forecast.replicas)
        self._storm_weight = (
            1 - (self.headroom / reserve) ** STORM_WEIGHT_EXPONENT if reserve > self.headroom else 0.0
        )
        surge = SURGE_SHARE * min(reserve / forecast.loss_factor, MAX_HEADROOM_SHARE * exposed_units)
        surge = storm.get_confidence() * (surge * storm.get_remaining_share(now))
        # The replicas that affinity needs are ready when a storm begins, so they count towards its surge.
        affinity_reserve = AFFINITY_RESERVE_PER_COLD_LOAD * (forecast.loss_factor - 1) * forecast.replicas
        self.headroom = max(self.headroom, math.ceil(reserve + max(surge, affinity_reserve)))
        self.fallback_headroom = max(self.fallback_headroom, round(fallback_share * exposed_units))

    def _size_by_risk(self, now: float, shortfalls: npt.NDArray[np.float64], forecast: Forecast) -> None:
        """Hold the probability of a shortfall constant: the cheapest way to meet a long-run target."""
        needed = forecast.replicas
        probabilities = shortfalls[:-1] - shortfalls[1:]
        pessimism = 1.0 if self._config.machine_types else MODEL_PESSIMISM
        budget_share = pessimism * (1 - self._config.policy.availability_target)

        index = max(find_headroom(shortfalls, budget_share * needed) - 1, 0)
        mean_shortfall = shortfalls[index] / probabilities[index] if probabilities[index] > 0 else 1.0
        elapsed_s = min(max(now - self._updated_at, 1e-3), 60.0)
        self._updated_at = now
        decay = 1 - elapsed_s / SHORTFALL_MEMORY_S
        self.shortfall_share.add_observation(
            elapsed_s * min(float(mean_shortfall) / needed, 1.0), elapsed_s, decay
        )
        probability = budget_share / self.shortfall_share.estimate_ratio(0, 0)

        spot_count, fallback_count = (
            round(forecast.loss_factor * find_headroom(probabilities, probability * price_ratio))
            for price_ratio in (1.0, self.price_ratio)
        )
        self.headroom = min(max(spot_count, 1), math.ceil(MAX_HEADROOM_SHARE * needed))
        self.fallback_headroom = min(fallback_count, self.headroom)

    def _normalize_odds(self, exposure: Exposure, units: Sequence[float]) -> None:
        """Scale the odds to add up to the headroom over all units, so that they compare with prices."""
        # When the floor sets the fleet's size, the headroom for demand says little about placement.
        spare_count = max(self.headroom, 0.1 * sum(units), 1.0)
        self._tilt = TILT / spare_count
        spare_count = min(spare_count, 0.5 * sum(units))
        terms = [
            (count, exposure.get_risk_odds(pool, units, 0, self._tilt))
            for pool, count in enumerate(units)
            if count
        ]
        if not terms:
            return
        scale = spare_count / sum(count * odds for count, odds in terms)
        for _ in range(NORMALIZATION_ROUNDS):
            scale *= spare_count / sum(count * scale * odds / (1 + scale * odds) for count, odds in terms)
        self._odds_scale = scale
