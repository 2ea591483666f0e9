"""Detects storms: periods of overlapping reclaim waves in many regions.

The hazard model takes regions as independent. This is a hidden Markov model on top of it, with the states
calm and storm. In a storm every region also has waves, which take a share of all its zones. A drop is
evidence for a storm as far as the learned hazards do not explain it, and a time without a drop is evidence
against.
"""

import math
from collections.abc import Sequence

import msgspec

from spotmesh.policy.base import MarketEvent
from spotmesh.policy.hazard import MAX_EXPOSURE_GAP_S, POOLED_MEMORY_S, HazardModel, Ratio
from spotmesh.policy.topology import Topology

WAVE_INTERVAL_S = 1200.0
"""The mean time between the waves of one region during a storm."""
STORM_DURATION_S = 600.0
PRIOR_STORM_INTERVAL_S = 55 * 3600.0
"""An assumption. More frequent storms would raise the default headroom above its cost target."""
PRIOR_STORM_COUNT = 6.0
"""The number of observed storms that count as much as PRIOR_STORM_INTERVAL_S."""
SUSPECTED_BAYES_FACTOR = 3.5
"""A storm is suspected while it is this many times as probable as after a long calm. Low, because a launch
can be cancelled, and one that waits for certainty is ready after the storm."""
SURGE_DURATION_S = 450.0
"""Shorter than a storm, because a launch in its last minutes is ready only after it."""
CONFIRMED_PROBABILITY = 0.9
MAX_PROBABILITY = 0.99
PRIOR_SUSPICION_COUNT = 1.0
"""The number of confirmed suspicions that the learned confirmed_share starts from."""
DECAY_PER_SUSPICION = 0.9


class StormState(msgspec.Struct):
    probability: float = 0.0
    suspected_since: float | None = None
    is_confirmed: bool = False
    """`probability` has reached CONFIRMED_PROBABILITY since `suspected_since`."""
    onset_rate: Ratio = msgspec.field(default_factory=Ratio)
    """Confirmed storms that have ended, over the observed seconds."""
    updated_at: float | None = None
    confirmed_share: Ratio = msgspec.field(default_factory=Ratio)
    """Of the suspicions that have ended. It is low in markets whose waves are independent."""


class StormDetector:
    def __init__(self, topology: Topology, state: StormState | None = None) -> None:
        self.state = state or StormState()
        self._topology = topology

    def observe_events(
        self,
        now: float,
        events: Sequence[MarketEvent],
        hazard: HazardModel,
        counts_by_region: Sequence[float],
    ) -> None:
        """Call it before `hazard` observes `events`. `counts_by_region` are the spot capacity."""
        state = self.state
        elapsed_s = 0.0 if state.updated_at is None else max(now - state.updated_at, 0.0)
        observed_s = min(elapsed_s, MAX_EXPOSURE_GAP_S)
        state.updated_at = now
        state.onset_rate.add_observation(0, observed_s, 1 - observed_s / POOLED_MEMORY_S)

        probability = state.probability * math.exp(-elapsed_s / STORM_DURATION_S)
        probability += (1 - probability) * self._get_onset_rate_per_s() * observed_s
        wave_rate_per_s = (len(counts_by_region) - counts_by_region.count(0)) / WAVE_INTERVAL_S
        odds = probability / (1 - probability) * math.exp(-wave_rate_per_s * observed_s)
        likelihood_ratio = self._compute_likelihood_ratio(events, hazard)
        state.probability = min(1 - 1 / (1 + odds * likelihood_ratio), MAX_PROBABILITY)

        calm_probability = self._get_onset_rate_per_s() / (1 / STORM_DURATION_S + wave_rate_per_s)
        if state.probability < SUSPECTED_BAYES_FACTOR * calm_probability:
            if state.suspected_since is not None:
                state.onset_rate.observed += state.is_confirmed
                state.confirmed_share.add_observation(state.is_confirmed, 1, DECAY_PER_SUSPICION)
            state.suspected_since, state.is_confirmed = None, False
        elif likelihood_ratio > 1 and (state.suspected_since is None or state.suspected_since > now):
            state.suspected_since = now
        state.is_confirmed |= state.probability >= CONFIRMED_PROBABILITY

    def get_time_share(self) -> float:
        """Return the long-run share of the time that storms take."""
        return self._get_onset_rate_per_s() * STORM_DURATION_S

    def get_remaining_share(self, now: float) -> float:
        """Return the share of a suspected storm that is still to come, or 0 if none is suspected."""
        if self.state.suspected_since is None or self.state.suspected_since > now:
            return 0.0
        return max(1 - (now - self.state.suspected_since) / SURGE_DURATION_S, 0.0)

    def get_confidence(self) -> float:
        """Return the weight of a suspicion: 1 at first, and less after suspicions that were not confirmed."""
        state = self.state
        return max(state.confirmed_share.estimate_ratio(1, PRIOR_SUSPICION_COUNT), state.probability)

    def _get_onset_rate_per_s(self) -> float:
        prior_exposure_s = PRIOR_STORM_COUNT * PRIOR_STORM_INTERVAL_S
        return self.state.onset_rate.estimate_ratio(1 / PRIOR_STORM_INTERVAL_S, prior_exposure_s)

    def _compute_likelihood_ratio(self, events: Sequence[MarketEvent], hazard: HazardModel) -> float:
        """Return how many times more likely the drops that `events` start are in a storm than otherwise."""
        topology, ratio = self._topology, 1.0
        dropping_pools = set(hazard.dropping_pools)
        for event in events:
            pool = topology.pool_by_offering[event.offering]
            if event.kind != "preempted" or not topology.is_spot(pool) or pool in dropping_pools:
                continue
            region = topology.region_by_pool[pool]
            pools = topology.spot_pools_by_region[region]
            if not dropping_pools.isdisjoint(pools):
                type_correlations = hazard.get_type_correlations(pool)
                correlations = [item for other, item in type_correlations.items() if other in dropping_pools]
                ratio /= max([hazard.get_correlation(region), *correlations])
            elif calm_rate_per_s := sum(hazard.rates_per_s[sibling] for sibling in pools):
                ratio *= 1 + 1 / (WAVE_INTERVAL_S * calm_rate_per_s)
            dropping_pools.add(pool)
        return ratio
