"""How much of the overflow endpoint the policy may rely on, by the routers' reports. No I/O."""

from collections import deque
from collections.abc import Sequence

from spotmesh.config.service import ServiceConfig
from spotmesh.policy.base import Overflow
from spotmesh.protocol.control import DemandReport

DEBOUNCE_SAMPLE_COUNT = 4
"""A restarted router, or a link that was reset, reports no limit for up to this many seconds."""
MIN_PROVING_S = 60.0


class OverflowMonitor:
    def __init__(self, config: ServiceConfig) -> None:
        self.stream_limit = 0
        """What every router can use now."""
        self.open_stream_count = 0
        self._config = config.overflow
        self._proving_s = max(config.max_load_time_s, MIN_PROVING_S)
        self._recent_limits: deque[int] = deque(maxlen=DEBOUNCE_SAMPLE_COUNT)
        self._minima: deque[tuple[float, int]] = deque()
        """(time, limit) within _proving_s, with rising limits."""

    def update_limit(self, reports: Sequence[DemandReport], now: float) -> None:
        """Call about once a second, with each live router's last report."""
        self.open_stream_count = sum(report.overflow_stream_count for report in reports)
        limits = [
            item.overflow_stream_limit
            for item in reports
            if item.overflow_stream_limit or not item.unready_reason
        ]
        if not limits or self._config is None:
            return
        self._recent_limits.append(min(*limits, self._config.max_streams))
        self.stream_limit = max(self._recent_limits)
        while self._minima and self._minima[-1][1] >= self.stream_limit:
            self._minima.pop()
        self._minima.append((now, self.stream_limit))
        while self._minima[0][0] < now - self._proving_s:
            self._minima.popleft()

    def get_overflow(self) -> Overflow | None:
        """Return the lowest limit of the last load time, so that a flapping endpoint keeps the headroom."""
        if self._config is None or not self._minima or not self._minima[0][1]:
            return None
        return Overflow(self._minima[0][1], self._config.price_ratio)
