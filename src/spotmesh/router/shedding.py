"""Decides whose requests are refused while capacity is short: the tenants with the most open streams.

Pressure runs from 0 (room for everyone) to 1 (none). A tenant may hold open_streams ** (1 - pressure)
streams, so load settles where exactly the heaviest tenants are capped. That is max-min fairness, with no
estimate of any tenant's rate, which retries would distort.
"""

from spotmesh.router.stream_limit import StreamLimit

STREAM_UTILIZATION_RANGE = (1.015, 1.055)
PREFILL_UTILIZATION_RANGE = (0.5, 0.95)
WORKER_UTILIZATION_RANGE = (0.97, 1.0)
"""Open streams over the worker's limit."""
OVERDUE_LIMIT_FACTOR = 0.25
"""A capped tenant's share goes to its requests that can still meet the TTFT target, not to old retries."""


def normalize_to_range(value: float, value_range: tuple[float, float]) -> float:
    """Return 0 at or below the range, 1 at or above it, and a linear share within it."""
    low, high = value_range
    return min(1.0, max(0.0, (value - low) / (high - low)))


class LoadShedder:
    def __init__(self) -> None:
        self.pressure = 0.0
        self._stream_counts: dict[int, int] = {}
        self._open_count = 0
        self.stream_limit = StreamLimit()

    @property
    def is_worker_overloaded(self) -> bool:
        return self._open_count >= self.stream_limit.value

    def update_pressure(
        self, stream_utilization: float, prefill_utilization: float, backlog_s: float
    ) -> None:
        self.stream_limit.update_value(self._open_count, backlog_s)
        self.pressure = max(
            normalize_to_range(self._open_count / self.stream_limit.value, WORKER_UTILIZATION_RANGE),
            normalize_to_range(stream_utilization, STREAM_UTILIZATION_RANGE),
            normalize_to_range(prefill_utilization, PREFILL_UTILIZATION_RANGE),
        )

    def is_over_fair_share(self, tenant: int, is_overdue: bool = False) -> bool:
        if not self.pressure or tenant not in self._stream_counts:
            return False
        limit = self._open_count ** (1 - self.pressure) * (OVERDUE_LIMIT_FACTOR if is_overdue else 1)
        return bool(self._stream_counts[tenant] >= limit)

    def add_stream(self, tenant: int) -> None:
        self._open_count += 1
        self._stream_counts[tenant] = self._stream_counts.get(tenant, 0) + 1

    def remove_stream(self, tenant: int) -> None:
        self._open_count -= 1
        if remaining_count := self._stream_counts.pop(tenant) - 1:
            self._stream_counts[tenant] = remaining_count
