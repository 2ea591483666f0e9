"""Decides whose requests are refused while capacity is short: those of the API keys with the most open
streams, and within such a key, of the tenants with the most.

Pressure runs from 0 (room for everyone) to 1 (none). A tenant may hold key_streams ** (1 - pressure) streams,
so load settles where exactly the heaviest tenants are capped. That is max-min fairness, with no estimate of
any tenant's rate, which retries would distort. A client chooses its tenants' names, so while keys compete,
the cap continues below one stream, as the probability of admitting a tenant that has none.

On a small fleet the range of rising pressure is narrower than one stream. So after a light tenant has found
no free stream, pressure also applies to the last few, which reserves them for light tenants (trunk
reservation). See journal/admission.md.
"""

import random
from collections.abc import Hashable
from typing import Any, NamedTuple

STREAM_SHEDDING_START = 0.96
"""Of the replicas' target streams. Lower values refuse the heaviest tenant at 3% spare."""
PREFILL_SHEDDING_START = 0.5
"""Of the target for the prefill wait. One prompt moves a queue far more than one stream moves a count."""
RESERVATION_INCREASE = 0.3
"""Pressure per refusal of a light tenant. It is large because each worker sees few of them."""
MEMORY_S = 20.0
"""A few stream durations. A light tenant is expected back for this long, and longer demand is no surge."""


class Tenant(NamedTuple):
    api_key_id: int
    user: str


def normalize_to_range(value: float, value_range: tuple[float, float]) -> float:
    """Return 0 at or below the range, 1 at or above it, and a linear share within it."""
    low, high = value_range
    return min(1.0, max(0.0, (value - low) / (high - low)))


def _decrement_count(counts: dict[Any, int], key: Hashable) -> None:
    if remaining_count := counts.pop(key) - 1:
        counts[key] = remaining_count


class LoadShedder:
    def __init__(self) -> None:
        self._prefill_pressure = 0.0
        self._reservation_pressure = 0.0
        self._stream_occupancy = 0.0
        self._occupancy_per_stream = 0.0
        self._updated_open_count = 0
        self._key_stream_counts: dict[int, int] = {}
        self._tenant_stream_counts: dict[Tenant, int] = {}
        self.open_count = 0
        self._refusal_pressure = 0.0
        self._competition_s = 0.0
        """Positive while more than one key is active."""

    def update_fleet(
        self,
        elapsed_s: float,
        stream_occupancy: float,
        prefill_occupancy: float,
        free_count: int,
        total_count: int,
    ) -> None:
        """Take the state of the worker's replicas. An occupancy is 1 where every request is refused."""
        self._refusal_pressure = max(0.0, self._refusal_pressure - elapsed_s / MEMORY_S)
        self._competition_s = (
            MEMORY_S if len(self._key_stream_counts) > 1 else self._competition_s - elapsed_s
        )
        # Two standard deviations of the open streams, which is little of a large fleet.
        reserved_count = max(1.0, 2 * total_count**0.5)
        reservation_weight = 1 - normalize_to_range(free_count, (reserved_count / 2, reserved_count))
        self._prefill_pressure = normalize_to_range(prefill_occupancy, (PREFILL_SHEDDING_START, 1.0))
        self._reservation_pressure = self._refusal_pressure * reservation_weight
        self._stream_occupancy, self._updated_open_count = stream_occupancy, self.open_count
        self._occupancy_per_stream = 1 / max(1, total_count)

    def get_stream_occupancy(self) -> float:
        # In a surge, this worker's admissions since the update would cross the whole range of pressure.
        added_count = self.open_count - self._updated_open_count
        return self._stream_occupancy + added_count * self._occupancy_per_stream

    def get_pressure(self, is_cached: bool = False) -> float:
        """Refusing a cached request would free almost no prefill, so only streams count for it."""
        pressure = self._reservation_pressure
        if not is_cached and self._prefill_pressure > pressure:
            pressure = self._prefill_pressure
        occupancy = self.get_stream_occupancy()
        if occupancy <= STREAM_SHEDDING_START:
            return pressure
        return max(pressure, normalize_to_range(occupancy, (STREAM_SHEDDING_START, 1.0)))

    def record_capacity_refusal(self, tenant: Tenant) -> None:
        """Count only a tenant that is lighter than others: a sole tenant reserves nothing."""
        key_count, mean_count = self._key_stream_counts.get(tenant.api_key_id, 0), self._get_mean_key_count()
        if key_count < mean_count:
            self._competition_s = MEMORY_S
        if key_count < mean_count or (key_count and tenant not in self._tenant_stream_counts):
            self._refusal_pressure = min(1.0, self._refusal_pressure + RESERVATION_INCREASE)

    def is_over_fair_share(self, tenant: Tenant, pressure: float) -> bool:
        key_count = self._key_stream_counts.get(tenant.api_key_id)
        if not pressure or not key_count:
            return False
        # The heaviest key is shed first, and at full pressure every key with at least an equal share.
        max_count = max(self._key_stream_counts.values())
        if key_count < max_count - pressure * (max_count - self._get_mean_key_count()):
            return False
        limit: float = key_count ** (1 - (2 * pressure if self._competition_s > 0 else pressure))
        if stream_count := self._tenant_stream_counts.get(tenant):
            return stream_count >= limit
        return random.random() >= limit

    def add_stream(self, tenant: Tenant) -> None:
        self.open_count += 1
        self._key_stream_counts[tenant.api_key_id] = self._key_stream_counts.get(tenant.api_key_id, 0) + 1
        self._tenant_stream_counts[tenant] = self._tenant_stream_counts.get(tenant, 0) + 1

    def remove_stream(self, tenant: Tenant) -> None:
        self.open_count -= 1
        _decrement_count(self._key_stream_counts, tenant.api_key_id)
        _decrement_count(self._tenant_stream_counts, tenant)

    def _get_mean_key_count(self) -> float:
        return self.open_count / max(1, len(self._key_stream_counts))
