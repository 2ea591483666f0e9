"""The share of prompt tokens that warm prefix caches hold, from the usage that engines report. No I/O.

A reclaim empties caches, and they are warm again before a machine could load. So the estimate is the 90th
percentile of several minutes of samples: a fall counts as growth in prefill work only if it lasts.
"""

from collections import deque

from spotmesh.protocol.control import DemandReport

MIN_SAMPLE_DURATION_S = 10.0
MIN_SAMPLE_REQUEST_COUNT = 100
"""The 90th percentile of smaller samples would be well above their mean."""
MIN_HISTORY_S = 300.0
HISTORY_LOAD_TIMES = 1.5


class CachedShareEstimator:
    def __init__(self, load_time_s: float) -> None:
        self._history_s = max(MIN_HISTORY_S, HISTORY_LOAD_TIMES * load_time_s)
        self._samples: deque[tuple[float, float]] = deque()
        """(time, cached share)"""
        self._sample_started_at: float | None = None
        self._request_count = self._prompt_token_count = self._cached_token_count = 0

    def record_report(self, report: DemandReport, now: float) -> None:
        self._request_count += report.admitted_count
        self._prompt_token_count += report.engine_prompt_token_count
        self._cached_token_count += report.cached_prompt_token_count
        if self._sample_started_at is None:
            self._sample_started_at = now
        if (
            now - self._sample_started_at >= MIN_SAMPLE_DURATION_S
            and self._request_count >= MIN_SAMPLE_REQUEST_COUNT
            and self._prompt_token_count
        ):
            self._samples.append((now, self._get_current_share()))
            while self._samples[0][0] < now - self._history_s:
                self._samples.popleft()
            self._sample_started_at = now
            self._request_count = self._prompt_token_count = self._cached_token_count = 0

    def estimate_share(self) -> float:
        shares = sorted(share for _, share in self._samples)
        return shares[9 * len(shares) // 10] if shares else self._get_current_share()

    def _get_current_share(self) -> float:
        return min(self._cached_token_count / max(self._prompt_token_count, 1), 1.0)
