"""The share of prompt tokens that prefix caches hold, now and one load time ahead. No I/O.

Two kinds of cold cache are warm again before a machine could load, so neither is growth in prefill work.

- New conversations miss until their next turn. The model is cached share = steady share * warm share, where
  the warm share is an exponential moving average of the request rate over the rate itself. Its time constant
  is fitted, and is 0 for traffic whose cached share does not depend on growth.
- A reclaim lowers the share for a while. So the fit is a quantile regression near the top of several minutes
  of samples, and a fall counts only if it lasts.

A saturated router's misses are left out, because more replicas would not prevent them.
"""

from collections import deque
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from spotmesh.protocol.control import DemandReport

QUANTILE = 0.9
MIN_SAMPLE_DURATION_S = 10.0
MIN_SAMPLE_REQUEST_COUNT = 100
"""QUANTILE of smaller samples would be well above their mean."""
MIN_HISTORY_S = 300.0
HISTORY_LOAD_TIMES = 1.5
TIME_CONSTANT_SHARES = np.append(1e-9, np.geomspace(0.01, 0.25, 48))
"""The candidates of the fit, as shares of the history, which cannot confirm a slower warm-up."""


class CachedShares(NamedTuple):
    current: float
    forecast: float
    """One load time ahead, for the conversations that have begun. At least `current`."""


class _Sample(NamedTuple):
    time: float
    cached_share: float
    warm_shares: npt.NDArray[np.float64]
    """For each time constant."""


class CachedShareEstimator:
    def __init__(self, load_time_s: float) -> None:
        self._load_time_s = load_time_s
        self._history_s = max(MIN_HISTORY_S, HISTORY_LOAD_TIMES * load_time_s)
        self._time_constants_s = self._history_s * TIME_CONSTANT_SHARES
        self._warm_rates = np.zeros(len(TIME_CONSTANT_SHARES))
        self._samples: deque[_Sample] = deque()
        self._sample_started_at: float | None = None
        self._request_count = self._prompt_token_count = self._cached_token_count = 0
        self._shares: CachedShares | None = None

    def record_report(self, report: DemandReport, now: float) -> None:
        if self._sample_started_at is None or not (self._samples or self._request_count):
            self._sample_started_at = now
        self._request_count += report.admitted_count
        if not (report.is_saturated and self._samples):
            self._prompt_token_count += report.engine_prompt_token_count
            self._cached_token_count += report.cached_prompt_token_count
        duration_s = now - self._sample_started_at
        if (
            duration_s >= MIN_SAMPLE_DURATION_S
            and self._request_count >= MIN_SAMPLE_REQUEST_COUNT
            and self._prompt_token_count
        ):
            self._add_sample(now, duration_s)
            self._shares = self._fit_shares()
            self._sample_started_at = now
            self._request_count = self._prompt_token_count = self._cached_token_count = 0

    def get_shares(self) -> CachedShares:
        share = self._get_sample_share()
        return self._shares or CachedShares(share, share)

    def _get_sample_share(self) -> float:
        return min(self._cached_token_count / max(self._prompt_token_count, 1), 1.0)

    def _add_sample(self, now: float, duration_s: float) -> None:
        rate = self._request_count / duration_s
        exponents = duration_s / self._time_constants_s
        warmed_rates = (self._warm_rates - rate) * np.expm1(-exponents)
        self._warm_rates += warmed_rates
        mean_cold_shares = np.maximum(warmed_rates / exponents / rate, 0.0)
        self._samples.append(_Sample(now, self._get_sample_share(), 1 - mean_cold_shares))
        while self._samples[0].time < now - self._history_s:
            self._samples.popleft()

    def _fit_shares(self) -> CachedShares:
        shares = np.array([sample.cached_share for sample in self._samples])
        warm_shares = np.array([sample.warm_shares for sample in self._samples]).T
        quantile_index = int(QUANTILE * len(shares))
        steady_shares = np.sort(shares / warm_shares)[:, quantile_index]
        residuals = shares - steady_shares[:, None] * warm_shares
        index = np.maximum(QUANTILE * residuals, (QUANTILE - 1) * residuals).sum(axis=1).argmin()
        current_share = float(np.sort(shares)[quantile_index])
        if steady_shares[index] > 1:
            # No warm-up explains this rise, so it is not extrapolated.
            return CachedShares(current_share, current_share)
        cold_share = (1 - warm_shares[index, -1]) * np.exp(-self._load_time_s / self._time_constants_s[index])
        return CachedShares(current_share, max(float(steady_shares[index] * (1 - cold_share)), current_share))
