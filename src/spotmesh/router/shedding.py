"""Decides whose requests are refused while capacity is short: the tenants with the most open streams.

Pressure runs from 0 (room for everyone) to 1 (none). A tenant may hold open_streams ** (1 - pressure)
streams, so load settles where exactly the heaviest tenants are capped. That is max-min fairness, with no
estimate of any tenant's rate, which retries would distort.

On a small fleet the utilization range is narrower than one stream, so pressure would rise only once no stream
is free. So after a light tenant has found none, pressure also applies to the last few free streams, which
reserves them for light tenants (trunk reservation). See journal/admission.md.
"""

from spotmesh.router.stream_limit import StreamLimit

STREAM_UTILIZATION_RANGE = (1.015, 1.055)
PREFILL_UTILIZATION_RANGE = (0.5, 0.95)
WORKER_UTILIZATION_RANGE = (0.97, 1.0)
"""Open streams over the worker's limit."""
OVERDUE_LIMIT_FACTOR = 0.25
"""A capped tenant's share goes to its requests that can still meet the TTFT target, not to old retries."""
MAX_RESERVED_STREAMS = 10
"""A constant, so that the reservation costs a large fleet nothing."""
MAX_RESERVED_SHARE = 1 / 3
RESERVATION_INCREASE = 0.3
"""Pressure per refusal of a light tenant."""
RESERVATION_DECREASE = 0.003
"""Pressure per update, of which there are 10 per second."""


def normalize_to_range(value: float, value_range: tuple[float, float]) -> float:
    """Return 0 at or below the range, 1 at or above it, and a linear share within it."""
    low, high = value_range
    return min(1.0, max(0.0, (value - low) / (high - low)))


class LoadShedder:
    def __init__(self) -> None:
        self.pressure = 0.0
        self.is_pressure_local = False
        """The pressure comes from this worker's stream limit, not from the fleet."""
        self._stream_counts: dict[int, int] = {}
        self._open_count = 0
        self.committing_count = 0
        """These streams only wait for the ledger. They cost no CPU time, so the limit does not count them."""
        self.stream_limit = StreamLimit()
        self._refusal_pressure = 0.0
        self._reservation_weight = 0.0
        """How much of _refusal_pressure applies: 0 with the reserved streams free, 1 with half of them."""

    @property
    def is_worker_overloaded(self) -> bool:
        return self._open_count - self.committing_count >= self.stream_limit.value

    def update_pressure(
        self, stream_utilization: float, prefill_utilization: float, backlog_s: float
    ) -> None:
        generating_count = self._open_count - self.committing_count
        self.stream_limit.update_value(generating_count, backlog_s)
        worker_pressure = normalize_to_range(
            generating_count / self.stream_limit.value, WORKER_UTILIZATION_RANGE
        )
        fleet_pressure = max(
            normalize_to_range(stream_utilization, STREAM_UTILIZATION_RANGE),
            normalize_to_range(prefill_utilization, PREFILL_UTILIZATION_RANGE),
            self._refusal_pressure * self._reservation_weight,
        )
        self.pressure = max(worker_pressure, fleet_pressure)
        self.is_pressure_local = worker_pressure > fleet_pressure

    def update_reservation(self, free_count: int, total_count: int) -> None:
        """Call before update_pressure, with the free and the total streams of the worker's replicas."""
        self._refusal_pressure = max(0.0, self._refusal_pressure - RESERVATION_DECREASE)
        reserved_count = max(1.0, min(MAX_RESERVED_STREAMS, MAX_RESERVED_SHARE * total_count))
        self._reservation_weight = 1 - normalize_to_range(free_count, (reserved_count / 2, reserved_count))

    def record_capacity_refusal(self, tenant: int) -> None:
        """Count only a tenant without a stream, beside one with streams: a sole tenant reserves nothing."""
        if self._open_count and tenant not in self._stream_counts:
            self._refusal_pressure = min(1.0, self._refusal_pressure + RESERVATION_INCREASE)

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
