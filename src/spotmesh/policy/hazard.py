"""How likely each spot pool is to reclaim its replicas, learned from the fleet's own preemptions.

A drop is a burst of preemptions in one pool: one machine type in one zone. A pool's age is the time since its
last drop or, if the drop emptied it, since it accepted a launch again. The hazard is a rate by age, over all
pools, times three factors: for the pool, for its context (the state of its siblings, the pools of its type in
the other zones of its region), and for the whole fleet in the last half hour. Each estimate is a ratio of
decayed counts that starts from a prior.
"""

import bisect
import itertools
from collections.abc import Sequence

import msgspec

from spotmesh.policy.base import MarketEvent
from spotmesh.policy.topology import Topology
from spotmesh.protocol.slots import describe_pool

AGE_BIN_EDGES_S = tuple(240.0 * 2**exponent for exponent in range(9))
PRIOR_DROPS_PER_HOUR = (1.6, 1.4, 1.0, 0.7, 0.45, 0.3, 0.2, 0.12, 0.07, 0.04)
"""By age bin; rounded from public traces of spot GPU capacity."""
YOUNG_AGE_S = 3600.0
RECENT_DROP_S = 1200.0
PRIOR_CONTEXT_FACTORS = {
    "young/no siblings": 1.0,
    "young/siblings up": 0.8,
    "young/some siblings down": 1.0,
    "young/all siblings down": 1.1,
    "young/sibling dropped": 1.1,
    "old/no siblings": 1.0,
    "old/siblings up": 0.75,
    "old/some siblings down": 1.3,
    "old/all siblings down": 1.6,
    "old/sibling dropped": 2.0,
}
DROP_GAP_S = 100.0
"""A preemption after this much silence in its pool starts a new drop."""
MIN_INFORMATIVE_COUNT = 4
"""With fewer replicas, a drop's fraction and duration say little about the market."""
TOTAL_LOSS_FRACTION = 0.9
MIN_PREDICTION_S = 3.0
"""Losses within a shorter time are one simultaneous event, and have no rate to extrapolate."""
STORM_DROP_PROBABILITY = 0.5
"""A drop that starts while a storm is this probable is the storm's, and says nothing about its pool."""
ACCOUNTING_INTERVAL_S = 20.0
MAX_EXPOSURE_GAP_S = 120.0
"""No exposure is counted beyond this gap between passes, because its preemptions may have been missed."""
UNKNOWN_AGE_S = 4 * 3600.0
"""Assumed for a pool that has capacity when it is first tried, since such a pool is mostly in a long run."""
PRIOR_CORRELATION = 0.25
PRIOR_TOTAL_LOSS_SHARE = 0.5
PRIOR_PARTIAL_LOSS_FRACTION = 0.4
PRIOR_DROP_DURATION_S = 90.0

# Each weight is the number of observed drops that count as much as the prior.
AGE_WEIGHT = 8.0
CONTEXT_WEIGHT = 15.0
POOL_WEIGHT = 3.0
FLEET_WEIGHT = 16.0
CORRELATION_WEIGHT = 4.0
SEVERITY_WEIGHT = 1.5

FLEET_MEMORY_S = 1800.0
POOL_MEMORY_S = 3 * 86400.0
POOLED_MEMORY_S = 14 * 86400.0
DECAY_PER_DROP = 0.99


class Ratio(msgspec.Struct, array_like=True):
    observed: float = 0.0
    exposure: float = 0.0

    def add_observation(self, observed: float, exposure: float, decay: float) -> None:
        self.observed = self.observed * decay + observed
        self.exposure = self.exposure * decay + exposure

    def estimate_ratio(self, prior: float, prior_exposure: float) -> float:
        return (self.observed + prior * prior_exposure) / (self.exposure + prior_exposure)


class Drop(msgspec.Struct):
    started_at: float
    last_preemption_at: float
    held_count: int
    preempted_count: int = 0
    is_in_storm: bool = False
    sibling_rates: dict[str, float] = {}
    """For each correlated pool in use, the chance that it drops too if the two were fully correlated."""


class PoolState(msgspec.Struct):
    stable_since: float | None = None
    """None until the pool accepts a launch, and again after it refuses one with no replica in it."""
    has_refused: bool = False
    last_drop_at: float | None = None
    drop: Drop | None = None
    factor: Ratio = msgspec.field(default_factory=Ratio)


class HazardState(msgspec.Struct):
    pools: dict[str, PoolState] = msgspec.field(default_factory=dict, name="zones")
    correlations: dict[str, Ratio] = {}
    context_factors: dict[str, Ratio] = {}
    age_rates: list[Ratio] = msgspec.field(default_factory=lambda: [Ratio() for _ in PRIOR_DROPS_PER_HOUR])
    fleet_factor: Ratio = msgspec.field(default_factory=Ratio)
    total_loss_share: Ratio = msgspec.field(default_factory=Ratio)
    partial_loss_fraction: Ratio = msgspec.field(default_factory=Ratio)
    drop_duration_s: Ratio = msgspec.field(default_factory=Ratio)


def _estimate_correlation(ratio: Ratio) -> float:
    return min(ratio.estimate_ratio(PRIOR_CORRELATION, CORRELATION_WEIGHT), 0.95)


class HazardModel:
    def __init__(self, topology: Topology, state: HazardState | None = None) -> None:
        self.state = state = state or HazardState()
        self._topology = topology
        offerings = topology.offerings[: topology.spot_pool_count]
        self._names = list(map(describe_pool, offerings))
        self._pools = [state.pools.setdefault(name, PoolState()) for name in self._names]
        self._correlations = [state.correlations.setdefault(name, Ratio()) for name in topology.region_names]
        self.siblings: list[list[int]] = [[] for _ in offerings]
        self._pair_correlations: list[dict[int, Ratio]] = [{} for _ in offerings]
        """By pool, for its siblings and for the other types of its zone."""
        for region, pools in enumerate(topology.spot_pools_by_region):
            for pool, other in itertools.permutations(pools, 2):
                machine_types = sorted({offerings[pool].machine_type, offerings[other].machine_type})
                if len(machine_types) == 1:
                    self.siblings[pool].append(other)
                    self._pair_correlations[pool][other] = self._correlations[region]
                elif offerings[pool].zone == offerings[other].zone:
                    key = "/".join([offerings[pool].region, *machine_types])
                    self._pair_correlations[pool][other] = state.correlations.setdefault(key, Ratio())
        self.dropping_pools = {index for index, pool in enumerate(self._pools) if pool.drop}
        for context in PRIOR_CONTEXT_FACTORS:
            state.context_factors.setdefault(context, Ratio())
        self._terms: list[tuple[tuple[Ratio, float], ...]] = []
        """For each pool, the estimates whose product is its rate, each with the counts behind it."""
        self._accounted_at: float | None = None
        self.rates_per_s = [0.0] * topology.spot_pool_count
        """Drops per second in each pool, as of the last call of observe_events()."""

    def observe_events(
        self, now: float, events: Sequence[MarketEvent], held_counts: Sequence[int], storm_probability: float
    ) -> bool:
        """Learn from one pass, and return True if `rates_per_s` changed."""
        has_changed = False
        if not self._terms:
            self._update_rates(now)
        preemption_times: dict[int, list[float]] = {}
        for event in events:
            index = self._topology.pool_by_offering[event.offering]
            if not self._topology.is_spot(index):
                continue
            pool = self._pools[index]
            if event.kind == "preempted":
                preemption_times.setdefault(index, []).append(event.time)
            elif event.kind == "refused" and not held_counts[index]:
                has_changed |= pool.stable_since is not None or not pool.has_refused
                pool.stable_since, pool.has_refused = None, True
            elif event.kind == "launched" and pool.stable_since is None:
                pool.stable_since = now - self._get_age_s(pool, now)
        for index, times in preemption_times.items():
            has_changed |= self._record_preemptions(index, times, held_counts, storm_probability)
        for index in list(self.dropping_pools):
            drop = self._pools[index].drop
            if drop and now - drop.last_preemption_at > DROP_GAP_S:
                self._finish_drop(index, drop)
        if self._accounted_at is None or abs(now - self._accounted_at) >= ACCOUNTING_INTERVAL_S:
            self._account_exposure(now, held_counts)
            has_changed = True
        if has_changed:
            self._update_rates(now)
        return has_changed

    def get_correlation(self, region: int) -> float:
        """Return the share of a pool's hazard that it has in common with its riskier siblings."""
        return _estimate_correlation(self._correlations[region])

    def get_type_correlations(self, pool: int) -> dict[int, float]:
        """Return the same share for each pool of another type in the same zone."""
        return {
            other: _estimate_correlation(ratio)
            for other, ratio in self._pair_correlations[pool].items()
            if other not in self.siblings[pool]
        }

    def get_severity(self) -> tuple[float, float]:
        """Return the share of drops that empty their pool, and the fraction that the others take."""
        state = self.state
        return (
            state.total_loss_share.estimate_ratio(PRIOR_TOTAL_LOSS_SHARE, SEVERITY_WEIGHT),
            state.partial_loss_fraction.estimate_ratio(PRIOR_PARTIAL_LOSS_FRACTION, SEVERITY_WEIGHT),
        )

    def get_drop_duration_s(self) -> float:
        return self.state.drop_duration_s.estimate_ratio(PRIOR_DROP_DURATION_S, SEVERITY_WEIGHT)

    def predict_preemptions(
        self, now: float, held_counts: Sequence[int], ready_counts: Sequence[int]
    ) -> dict[int, int]:
        """Return, for each pool in a drop, how many more notices follow if its rate of notices continues.

        Loads that started during the drop are left out. Each would get a successor, and that one the next.
        """
        predictions = {}
        for index in self.dropping_pools:
            drop = self._pools[index].drop
            assert drop is not None
            predictions[index] = 0
            elapsed_s = drop.last_preemption_at - drop.started_at
            if elapsed_s < MIN_PREDICTION_S:
                continue
            interval_s = elapsed_s / (drop.preempted_count - 1)
            if now - drop.last_preemption_at <= 3 * interval_s + 1:
                remaining_s = max(self.get_drop_duration_s() - elapsed_s, 0.0)
                exposed_count = max(drop.held_count - drop.preempted_count, ready_counts[index])
                predictions[index] = min(round(remaining_s / interval_s), held_counts[index], exposed_count)
        return predictions

    def _get_age_s(self, pool: PoolState, now: float) -> float:
        if pool.stable_since is not None:
            return now - pool.stable_since
        return 0.0 if pool.has_refused else UNKNOWN_AGE_S

    def _get_context(self, index: int, now: float) -> str:
        siblings = [self._pools[sibling] for sibling in self.siblings[index]]
        if not siblings:
            return "no siblings"
        down_count = 0
        for pool in siblings:
            if pool.last_drop_at is not None and now - pool.last_drop_at < RECENT_DROP_S:
                return "sibling dropped"
            down_count += pool.has_refused and pool.stable_since is None
        if not down_count:
            return "siblings up"
        return "all siblings down" if down_count == len(siblings) else "some siblings down"

    def _update_rates(self, now: float) -> None:
        state = self.state
        self._terms = []
        fleet_factor = state.fleet_factor.estimate_ratio(1, FLEET_WEIGHT)
        for index, pool in enumerate(self._pools):
            age_s = self._get_age_s(pool, now)
            age_bin = bisect.bisect(AGE_BIN_EDGES_S, age_s)
            age_ratio, prior_rate = state.age_rates[age_bin], PRIOR_DROPS_PER_HOUR[age_bin] / 3600
            age_rate = age_ratio.estimate_ratio(prior_rate, AGE_WEIGHT / prior_rate)
            context = ("young/" if age_s < YOUNG_AGE_S else "old/") + self._get_context(index, now)
            context_ratio = state.context_factors[context]
            context_factor = context_ratio.estimate_ratio(PRIOR_CONTEXT_FACTORS[context], CONTEXT_WEIGHT)
            pool_factor = pool.factor.estimate_ratio(1, POOL_WEIGHT)
            self._terms.append(
                (
                    (age_ratio, age_rate),
                    (context_ratio, context_factor),
                    (pool.factor, pool_factor),
                    (state.fleet_factor, fleet_factor),
                )
            )
            self.rates_per_s[index] = age_rate * context_factor * pool_factor * fleet_factor

    def _account_exposure(self, now: float, held_counts: Sequence[int]) -> None:
        """Add to each estimate's exposure the drops that the other estimates predicted."""
        state = self.state
        elapsed_s = 0.0 if self._accounted_at is None else now - self._accounted_at
        elapsed_s = min(max(elapsed_s, 0), MAX_EXPOSURE_GAP_S)
        self._accounted_at = now
        for ratio in (*state.age_rates, *state.context_factors.values()):
            ratio.add_observation(0, 0, 1 - elapsed_s / POOLED_MEMORY_S)
        state.fleet_factor.add_observation(0, 0, 1 - elapsed_s / FLEET_MEMORY_S)
        for index, pool in enumerate(self._pools):
            if held_counts[index] and not pool.drop:
                if pool.stable_since is None:
                    pool.stable_since = now - self._get_age_s(pool, now)
                pool.factor.add_observation(0, 0, 1 - elapsed_s / POOL_MEMORY_S)
                for ratio, estimate in self._terms[index]:
                    ratio.exposure += self.rates_per_s[index] / estimate * elapsed_s
            elif pool.stable_since is not None:
                # A pool that is not in use may have dropped unseen.
                pool.stable_since = max(pool.stable_since, now - UNKNOWN_AGE_S)

    def _record_preemptions(
        self, index: int, times: list[float], held_counts: Sequence[int], storm_probability: float
    ) -> bool:
        """Return True if `times` start a drop."""
        pool = self._pools[index]
        is_new_drop = pool.drop is None
        if pool.drop is None:
            started_at = min(times)
            pool.drop = Drop(started_at, started_at, held_counts[index] + len(times))
            self.dropping_pools.add(index)
            pool.drop.is_in_storm = storm_probability >= STORM_DROP_PROBABILITY
        if is_new_drop and not pool.drop.is_in_storm:
            pool.last_drop_at = started_at
            for ratio, _ in self._terms[index]:
                ratio.observed += 1
            for sibling in self._pair_correlations[index]:
                if held_counts[sibling] or self._pools[sibling].drop:
                    rate_ratio = self.rates_per_s[sibling] / self.rates_per_s[index]
                    pool.drop.sibling_rates[self._names[sibling]] = min(rate_ratio, 1.0)
        pool.drop.preempted_count += len(times)
        pool.drop.last_preemption_at = max(pool.drop.last_preemption_at, *times)
        if not pool.drop.is_in_storm or not held_counts[index]:
            pool.stable_since = pool.drop.last_preemption_at
        return is_new_drop

    def _finish_drop(self, index: int, drop: Drop) -> None:
        self._pools[index].drop = None
        self.dropping_pools.discard(index)
        state = self.state
        if drop.held_count >= MIN_INFORMATIVE_COUNT:
            fraction = drop.preempted_count / drop.held_count
            state.total_loss_share.add_observation(fraction >= TOTAL_LOSS_FRACTION, 1, DECAY_PER_DROP)
            if fraction < TOTAL_LOSS_FRACTION:
                state.partial_loss_fraction.add_observation(fraction, 1, DECAY_PER_DROP)
        if drop.preempted_count >= MIN_INFORMATIVE_COUNT:
            state.drop_duration_s.add_observation(
                drop.last_preemption_at - drop.started_at, 1, DECAY_PER_DROP
            )
        for other, correlation in self._pair_correlations[index].items():
            if (expected := drop.sibling_rates.get(self._names[other])) is not None:
                last_drop_at = self._pools[other].last_drop_at
                has_dropped = last_drop_at is not None and last_drop_at >= drop.started_at - DROP_GAP_S
                correlation.add_observation(has_dropped, expected, DECAY_PER_DROP)
