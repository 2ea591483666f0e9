"""Demand one load time ahead, in replicas at rated load.

Samples are averaged into buckets. Straight lines are fitted to the last quarter of a load time, the last
load time and the last four. The longest window that agrees with all shorter ones gives the forecast
(Lepski's method): a slow trend is estimated with little noise, and a sudden one is seen early.

The request rate is fitted too, and only the growth that both series show is extrapolated. A change in the
work per request is therefore followed without a trend, and so is a burst of requests that need little work.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Demand
from spotmesh.policy.workload import ReplicaDemand, WorkloadModel, WorkloadState

MIN_TIMESCALE_S = 20.0
MIN_FIT_TIMESCALE_S = 120.0
"""Open streams vary together for a stream's duration, so a shorter fit would take noise for a trend."""
BUCKETS_PER_TIMESCALE = 36
WINDOW_TIMESCALES = (0.25, 1.0, 4.0)
MIN_BUCKETS_PER_FIT = 3
MIN_BUCKETS_FOR_NOISE = 18
PRIOR_NOISE_SHARE = 0.009
"""The least noise that is assumed until there are MIN_BUCKETS_FOR_NOISE buckets to estimate it from."""
CORRELATION_FACTOR = 1.3
"""Adjacent buckets share streams, so their differences understate the noise."""
ERROR_DECAY_PER_BUCKET = 0.95
AGREEMENT_STANDARD_ERRORS = 3.5
MAX_GROWTH = 0.2
"""Bounds the extrapolation, because a line through a step in demand overshoots several times."""
TREND_PRIOR_DEVIATION = 0.06
"""Standard deviation of the growth within one timescale, until there are samples to estimate it from."""
GROWTH_PRIOR_FACTOR = 2.5
"""Widens that prior when a fitted trend is weighed against it, because steep trends are not that rare."""
MAX_DECLINE_PER_TIMESCALE = 0.25
"""Applies for one timescale after a peak, so that a dip in demand reports retires few replicas."""
PRIOR_CACHE_RESERVE_SHARE = 0.04
"""Of initial_replicas, in case the traffic depends on caches. A first fleet that is too large soon shrinks,
but one that is too small stays so for a load time, with all its caches cold."""
REPRESENTATIVE_SHARE = 0.9
"""Below this share of initial_replicas, the traffic is still arriving, and the rest may depend on caches."""


class Forecast(NamedTuple):
    replicas: float
    """The larger of the demand now and one load time ahead."""
    deviation: float
    """Standard deviation of the demand around `replicas`."""
    loss_factor: float = 1.0
    """The capacity that the loss of one replica costs: above 1 where its cache is lost with it."""
    transient_replicas: float = 0.0
    """What a steep trend or cold caches add to `replicas`. It launches nothing, because it may end before a
    machine has loaded. It defers retirements, which take a load time to undo."""
    prior_headroom: int = 0
    """Added until the traffic shows whether it depends on caches."""


class ForecastState(msgspec.Struct):
    replicas: float
    deviation: float = 0.0
    loss_factor: float = 1.0
    first_sample_at: float | None = None
    bucket_times: list[float] = []
    bucket_demands: list[float] = []
    bucket_rates: list[float] = []
    """Requests per second, in any unit. Shorter than bucket_times after restoring a state without them."""
    recent_estimates: list[tuple[float, float]] = []
    """(time, estimate) within the last timescale."""
    workload: WorkloadState = msgspec.field(default_factory=WorkloadState)


class _Fit(NamedTuple):
    level: float
    projection: float
    error_factor: float
    """Standard error of `projection` over the standard deviation of a bucket."""


class _Trend(NamedTuple):
    level: float
    growth_share: float
    """Of `level`, within one load time. Never negative."""
    deviation: float

    @property
    def projection(self) -> float:
        return self.level * (1 + self.growth_share)


class DemandForecaster:
    def __init__(self, config: FleetConfig) -> None:
        self._replica = config.replica
        self._horizon_s = config.max_load_time_s
        self._timescale_s = max(self._horizon_s, MIN_TIMESCALE_S)
        self._fit_timescale_s = max(self._horizon_s, MIN_FIT_TIMESCALE_S)
        self._bucket_s = self._fit_timescale_s / BUCKETS_PER_TIMESCALE
        self._trend_deviation = TREND_PRIOR_DEVIATION * self._horizon_s / self._fit_timescale_s
        self.state = ForecastState(
            config.initial_replicas, self._get_prior_deviation(config.initial_replicas)
        )
        self._initial_replicas = config.initial_replicas
        self._samples: list[tuple[float, float, float]] = []
        """(time, replicas, request rate), since the last bucket."""
        self._workload_model = WorkloadModel(config.replica, self._timescale_s)
        self._relative_error = 0.0
        """The highest of the recent samples."""
        self._has_own_sample = False
        self.prior_headroom = int(PRIOR_CACHE_RESERVE_SHARE * config.initial_replicas)
        self._projected_replicas = self._cold_replicas = 0.0

    @property
    def has_measurement(self) -> bool:
        return self.state.first_sample_at is not None

    def update_forecast(self, now: float, demand: Demand | None, early_stream_count: float = 0.0) -> Forecast:
        """Add a sample and return the forecast.

        Without a sample the last forecast stands, unless early_stream_count is clearly higher.
        """
        state, early_replicas = self.state, early_stream_count / self._replica.rated_streams
        if demand is not None:
            self._add_demand(now, demand)
        elif early_replicas > state.replicas + state.deviation:
            return Forecast(early_replicas, self._get_prior_deviation(early_replicas), state.loss_factor)
        transient_replicas = (
            max(self._projected_replicas, self._cold_replicas, state.replicas) - state.replicas
        )
        return Forecast(
            state.replicas, state.deviation, state.loss_factor, transient_replicas, self.prior_headroom
        )

    def _add_demand(self, now: float, demand: Demand) -> None:
        state, workload = self.state, self._workload_model.convert_demand(now, demand, self.state.workload)
        previous_replicas = state.replicas
        if workload.replicas:
            state.loss_factor = workload.loss_factor
        is_representative = workload.replicas >= REPRESENTATIVE_SHARE * self._get_initial_minimum(now)
        if is_representative or state.loss_factor > 1:
            self.prior_headroom = 0
        if workload.work_ratio != 1:
            self._rescale_history(now, workload)
        self._relative_error = max(self._relative_error, demand.relative_error)
        self._add_sample(now, workload.replicas, demand.stream_count / demand.stream_duration_s)
        # Cold work ends before a new replica has loaded, so it launches none. It keeps those that exist.
        self._cold_replicas = workload.cold_replicas if workload.cold_replicas > workload.replicas else 0.0
        state.replicas = max(state.replicas, min(self._cold_replicas, previous_replicas))

    def _get_initial_minimum(self, now: float) -> float:
        """initial_replicas is the least demand of the first load time."""
        started_at = self.state.first_sample_at
        return self._initial_replicas if started_at is None or now - started_at < self._horizon_s else 0.0

    def _rescale_history(self, now: float, workload: ReplicaDemand) -> None:
        """Restate past demand at today's cached share, which drifts for minutes after a reclaim."""
        state, ratio = self.state, workload.work_ratio
        state.bucket_demands = [ratio * demand for demand in state.bucket_demands]
        self._samples = [(time, ratio * demand, rate) for time, demand, rate in self._samples]
        if ratio < 1:
            # Caches that warm up are no dip in the reports, so the forecast may fall at once.
            state.replicas = max(ratio * state.replicas, min(self._get_initial_minimum(now), state.replicas))
            state.recent_estimates = [(time, ratio * estimate) for time, estimate in state.recent_estimates]

    def _add_sample(self, now: float, replicas: float, request_rate: float) -> None:
        state = self.state
        if not self._has_own_sample:
            # initial_replicas or a restored forecast may be far too low, and no bucket is complete yet.
            self._has_own_sample = True
            if state.bucket_times and now - state.bucket_times[-1] > self._fit_timescale_s / 2:
                # The step from an old backup's buckets would be taken for noise, and lower the estimate.
                state.bucket_times, state.bucket_demands = [], []
            if replicas > state.replicas:
                state.replicas = replicas
                state.deviation = max(state.deviation, self._get_prior_deviation(replicas))
        if state.first_sample_at is None:
            state.first_sample_at = now
            state.recent_estimates.append((now, state.replicas))
        self._samples.append((now, replicas, request_rate))
        elapsed_s = now - state.recent_estimates[-1][0]
        if elapsed_s < -self._bucket_s:
            # The clock stepped back, or the last leader's clock was ahead.
            state.bucket_times, state.bucket_demands = [], []
            state.recent_estimates = [(now, state.replicas)]
            self._samples.clear()
        if elapsed_s < self._bucket_s:
            return
        times, demands, rates = zip(*self._samples, strict=True)
        self._samples.clear()
        demand = sum(demands) / len(demands)
        state.bucket_times.append(sum(times) / len(times))
        state.bucket_demands.append(demand)
        state.bucket_rates.append(sum(rates) / len(rates))
        while state.bucket_times[0] < now - WINDOW_TIMESCALES[-1] * self._fit_timescale_s:
            del state.bucket_times[0], state.bucket_demands[0]
            if not state.bucket_times:
                return
        del state.bucket_rates[: -len(state.bucket_times)]
        estimate, self._projected_replicas = self._estimate_demand(now)
        self._apply_estimate(now, estimate)
        self._relative_error *= ERROR_DECAY_PER_BUCKET

    def _estimate_demand(self, now: float) -> tuple[float, float]:
        """Return the demand one load time ahead, with and without the bounds on its growth."""
        state = self.state
        times, demands = np.array(state.bucket_times), np.array(state.bucket_demands)
        # Growth below the initial minimum is no trend.
        elapsed_s = times - (state.first_sample_at or 0.0)
        is_initial = (elapsed_s >= 0) & (elapsed_s < self._horizon_s)
        trend = self._fit_trend(now - times, demands, np.where(is_initial, self._initial_replicas, 0.0))
        state.deviation, growth_share = trend.deviation, min(trend.growth_share, MAX_GROWTH)
        if is_initial[-1] and demands[0] < REPRESENTATIVE_SHARE * self._initial_replicas:
            # A ramp towards initial_replicas probably ends near it, so only its excess is expected again.
            growth_share = min(growth_share, max(trend.level / self._initial_replicas - 1, 0.0))
        if growth_share and len(state.bucket_rates) == len(times) and state.bucket_rates[-1]:
            at_latest_work = np.array(state.bucket_rates) * (demands[-1] / state.bucket_rates[-1])
            growth_share = min(growth_share, self._fit_trend(now - times, at_latest_work, 0.0).growth_share)
        unbounded_trend = self._fit_trend(now - times, demands, 0.0) if is_initial.any() else trend
        return trend.level * (1 + growth_share), unbounded_trend.projection

    def _fit_trend(
        self, ages: npt.NDArray[np.float64], samples: npt.NDArray[np.float64], minimums: npt.ArrayLike
    ) -> _Trend:
        demands = np.maximum(samples, minimums)
        latest = float(demands[-1])
        if len(demands) < MIN_BUCKETS_PER_FIT:
            return _Trend(float(demands[-2:].mean()), 0.0, self._get_prior_deviation(latest))
        # Second differences cancel a trend, and their median ignores steps. 1.65 = 0.6745 * sqrt(6).
        differences = np.sort(np.abs(samples[2:] - 2 * samples[1:-1] + samples[:-2]))
        noise = float(differences[len(differences) // 2]) / 1.65 * CORRELATION_FACTOR
        if len(demands) < MIN_BUCKETS_FOR_NOISE:
            noise = max(noise, PRIOR_NOISE_SHARE * latest)
        # A shortage adds sampling noise at once, long before the median above shows it. It needs no headroom.
        sampling_noise = CORRELATION_FACTOR * self._relative_error * latest
        demand_noise = max(math.sqrt(max(noise**2 - sampling_noise**2, 0)), self._get_arrival_noise(latest))
        noise = max(noise, demand_noise, sampling_noise)
        fits: list[_Fit] = []
        for timescales in WINDOW_TIMESCALES:
            count = max(
                int(np.count_nonzero(ages <= timescales * self._fit_timescale_s)), MIN_BUCKETS_PER_FIT
            )
            fit = _fit_line(ages[-count:], demands[-count:], self._horizon_s, noise)
            if any(
                abs(fit.projection - shorter.projection)
                > AGREEMENT_STANDARD_ERRORS * noise * shorter.error_factor
                for shorter in fits
            ):
                break
            fits.append(fit)
        projection_error = min(noise * fits[-1].error_factor, self._trend_deviation * latest)
        # A line through a step overshoots in either direction, so the level stays among the recent buckets.
        # The minimum of only a few would often exceed the true level, and add replicas on average.
        min_level = max(latest - 4 * noise, float(demands[-BUCKETS_PER_TIMESCALE:].min()))
        level = min(max(fits[-1].level, min_level), float(demands[-MIN_BUCKETS_PER_FIT:].max()))
        # The posterior mean of the growth: a few noisy buckets cannot buy many replicas.
        prior_variance = (GROWTH_PRIOR_FACTOR * self._trend_deviation * latest) ** 2
        weight = prior_variance / (prior_variance + (noise * fits[-1].error_factor) ** 2 + 1e-12)
        growth = weight * (fits[-1].projection - fits[-1].level)
        growth_share = max(growth / level, 0.0) if level > 0 else 0.0
        return _Trend(max(level, 0.0), growth_share, math.hypot(demand_noise, projection_error))

    def _get_arrival_noise(self, replicas: float) -> float:
        """Return the least possible noise, in replicas: open streams have a Poisson distribution."""
        return math.sqrt(max(replicas, 0.0) / self._replica.rated_streams)

    def _get_prior_deviation(self, replicas: float) -> float:
        return math.hypot(self._get_arrival_noise(replicas), self._trend_deviation * replicas)

    def _apply_estimate(self, now: float, estimate: float) -> None:
        """Follow a rise at once, and a fall at a bounded rate until it has lasted one timescale."""
        state = self.state
        elapsed_s = max(now - state.recent_estimates[-1][0], 0.0)
        state.recent_estimates.append((now, estimate))
        # After a gap in the reports, the first estimate must not count as a lasting fall.
        if elapsed_s > self._timescale_s / 2:
            state.recent_estimates[-2] = (now, state.replicas)
            elapsed_s = self._bucket_s
        while state.recent_estimates[0][0] < now - self._timescale_s:
            del state.recent_estimates[0]
        recent_peak = max(estimate for _, estimate in state.recent_estimates)
        decayed = state.replicas * (1 - MAX_DECLINE_PER_TIMESCALE * elapsed_s / self._timescale_s)
        state.replicas = max(estimate, min(decayed, recent_peak))


def _fit_line(
    ages: npt.NDArray[np.float64], demands: npt.NDArray[np.float64], horizon_s: float, noise: float
) -> _Fit:
    """Fit by least squares, and shrink a slope that `noise` could explain towards 0."""
    count = len(ages)
    mean_age, mean_demand = float(ages.sum()) / count, float(demands.sum()) / count
    offsets = mean_age - ages
    spread = max(float(offsets @ offsets), 1e-9)
    slope = float(offsets @ demands) / spread
    if slope:
        slope *= max(0.0, 1 - 2 * noise**2 / spread / slope**2)
    level = mean_demand + slope * mean_age
    return _Fit(level, level + slope * horizon_s, math.sqrt(1 / count + (mean_age + horizon_s) ** 2 / spread))
