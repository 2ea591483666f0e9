"""Decides whose requests are refused while a resource is short: those of the API keys that use the most of
it, and within such a key, of the tenants that use the most. The resources are this worker's capacity, and
the streams and the prefill time of its replicas, whose agents report what other workers' clients use.

Pressure runs from 0 (room for everyone) to 1 (none). A tenant may hold key_streams ** (1 - pressure) streams,
so load settles where exactly the heaviest tenants are capped. That is max-min fairness, with no estimate of
any tenant's rate, which retries would distort. A client chooses its tenants' names, so while keys compete,
the cap continues below one stream, as the probability of admitting a tenant that has none.

On a small fleet the range of rising pressure is narrower than one stream. So after a request has found no
free stream while clients compete, pressure also applies to the last few, which reserves them for the light
clients (trunk reservation). See journal/decisions/admission.md.
"""

import random
from collections.abc import Callable, Iterable

from spotmesh.protocol.bounds import TARGET_UTILIZATION
from spotmesh.protocol.load import ClientShares, ResourceShares, Tenant, compute_tenant_id

STREAM_SHEDDING_START = 0.96
"""Of the replicas' target streams. Lower values refuse the heaviest tenant at 3% spare."""
PREFILL_SHEDDING_START = 0.5
"""Of the target for the prefill wait. One prompt moves a queue far more than one stream moves a count."""
PREFILL_UNIT_S = 0.5
"""This much recent prefill time counts as one stream does: it is about one replica's queue at its target."""
RESERVATION_INCREASE = 0.3
"""Pressure per refusal for capacity. It is large because each worker may see few of them."""
HISTORY_WINDOW_S = 20.0
"""A few stream durations. A light tenant is expected back for this long, and longer demand is no surge."""


def normalize_to_range(value: float, value_range: tuple[float, float]) -> float:
    """Return 0 at or below the range, 1 at or above it, and a linear share within it."""
    low, high = value_range
    return min(1.0, max(0.0, (value - low) / (high - low)))


def _get_mean_key_amount(shares: ResourceShares) -> float:
    return sum(shares.by_key.values()) / max(1, len(shares.by_key))


class LoadShedder:
    def __init__(self, list_reports: Callable[[], Iterable[ClientShares]] = tuple) -> None:
        """list_reports returns the latest report of each replica. It is called only in a shortage."""
        self.prefill_pressure = 0.0
        self.open_count = 0
        """Of requests. Each may have several streams."""
        self._list_reports = list_reports
        self._worker_shares = ResourceShares()
        self._fleet_shares: ClientShares | None = None
        self._free_count = 0
        self._stream_occupancy = 0.0
        self._total_count = 1
        self._refusal_pressure = 0.0
        self._reserved_count = 0.0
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
        self._fleet_shares = None
        self._refusal_pressure = max(0.0, self._refusal_pressure - elapsed_s / HISTORY_WINDOW_S)
        self._reserved_count *= 1 - elapsed_s / HISTORY_WINDOW_S
        has_several_keys = len(self._worker_shares.by_key) > 1
        self._competition_s = HISTORY_WINDOW_S if has_several_keys else self._competition_s - elapsed_s
        self.prefill_pressure = normalize_to_range(prefill_occupancy, (PREFILL_SHEDDING_START, 1.0))
        self._free_count = free_count
        self._stream_occupancy, self._total_count = stream_occupancy, max(1, total_count)

    def get_pressure(self) -> float:
        """Return the pressure on the replicas' streams."""
        pressure = normalize_to_range(self._stream_occupancy, (STREAM_SHEDDING_START, 1.0))
        if not self._refusal_pressure:
            return pressure
        weight = 1 - normalize_to_range(self._free_count, (self._reserved_count / 2, self._reserved_count))
        return max(pressure, self._refusal_pressure * weight)

    def has_free_stream(self) -> bool:
        return self._free_count > 0

    def record_capacity_refusal(self, tenant: Tenant) -> None:
        """Any client's refusal counts, since the light ones may use other workers. A sole one does not."""
        shares = self._get_fleet_shares().streams
        if shares.by_key.keys() - {tenant.api_key_id}:
            self._competition_s = HISTORY_WINDOW_S
        amounts = shares.by_key if self._competition_s > 0 else shares.by_tenant
        if self._competition_s > 0 or len(amounts) > (compute_tenant_id(*tenant) in amounts):
            self._refusal_pressure = min(1.0, self._refusal_pressure + RESERVATION_INCREASE)
            heaviest_count = max(amounts.values(), default=0.0)
            light_count = sum(shares.by_key.values()) - heaviest_count
            # Full pressure leaves room for the light clients to double from their recent peak, and an
            # occasional one costs one stream. Two standard deviations of all streams is the limit.
            reserved_count = max(self._reserved_count, 2.0, 3 * light_count - 1)
            self._reserved_count = min(reserved_count, 2 * self._total_count**0.5)

    def has_competitor(self, tenant: Tenant) -> bool:
        """Return whether another tenant has streams, or another key has lately had some."""
        amounts = self._get_fleet_shares().streams.by_tenant
        return self._competition_s > 0 or len(amounts) > (compute_tenant_id(*tenant) in amounts)

    def has_dominant_competitor(self, tenant: Tenant) -> bool:
        """Return whether another key, or another tenant of the same key, holds most of all streams."""
        shares, min_count = self._get_fleet_shares().streams, self._total_count / 2
        own_key_count = shares.by_key.get(tenant.api_key_id, 0)
        if own_key_count <= min_count:
            return max(shares.by_key.values(), default=0) > min_count
        own_count = shares.by_tenant.get(compute_tenant_id(*tenant), 0)
        return own_count <= min_count < max(shares.by_tenant.values(), default=0)

    def is_over_fair_share(self, tenant: Tenant, pressure: float, is_overdue: bool = False) -> bool:
        """Judge the tenant's share of the replicas' streams. Only their limits refuse a sole tenant."""
        is_short = pressure > 0 or (is_overdue and self._stream_occupancy * TARGET_UTILIZATION > 1)
        return (
            is_short
            and (self._refusal_pressure > 0 or self.has_competitor(tenant))
            and self._is_over_limit(self._get_fleet_shares().streams, 1, tenant, pressure, is_overdue)
        )

    def is_over_prefill_share(self, tenant: Tenant, pressure: float, is_overdue: bool = False) -> bool:
        return bool(pressure) and self._is_over_limit(
            self._get_fleet_shares().prefill_s, PREFILL_UNIT_S, tenant, pressure, is_overdue
        )

    def is_over_worker_share(self, tenant: Tenant, pressure: float, is_overdue: bool = False) -> bool:
        return bool(pressure) and self._is_over_limit(self._worker_shares, 1, tenant, pressure, is_overdue)

    def add_stream(self, tenant: Tenant, choice_count: int = 1) -> None:
        self.open_count += 1
        self._add_to_shares(tenant, choice_count)

    def remove_stream(self, tenant: Tenant, choice_count: int = 1) -> None:
        self.open_count -= 1
        self._add_to_shares(tenant, -choice_count)

    def _add_to_shares(self, tenant: Tenant, stream_count: int) -> None:
        # In a surge, this worker's admissions since the update would cross the whole range of pressure.
        self._stream_occupancy += stream_count / (TARGET_UTILIZATION * self._total_count)
        self._free_count -= stream_count
        tenant_id = compute_tenant_id(*tenant)
        self._worker_shares.add_amount(tenant.api_key_id, tenant_id, stream_count)
        if self._fleet_shares is not None:
            self._fleet_shares.streams.add_amount(tenant.api_key_id, tenant_id, stream_count)

    def _get_fleet_shares(self) -> ClientShares:
        if self._fleet_shares is None:
            shares = self._fleet_shares = ClientShares()
            shares.streams.add_shares(self._worker_shares)
            for report in self._list_reports():
                shares.streams.add_shares(report.streams)
                shares.prefill_s.add_shares(report.prefill_s)
            if len(shares.streams.by_key) > 1:
                self._competition_s = HISTORY_WINDOW_S
        return self._fleet_shares

    def _is_over_limit(
        self, shares: ResourceShares, unit: float, tenant: Tenant, pressure: float, is_overdue: bool
    ) -> bool:
        """unit is what one tenant may use at full pressure, unless keys compete."""
        if not (key_amount := shares.by_key.get(tenant.api_key_id)):
            return False
        # The heaviest key is shed first, and at full pressure every key with at least an equal share.
        max_amount = max(shares.by_key.values())
        if key_amount < max_amount - pressure * (max_amount - _get_mean_key_amount(shares)):
            return False
        exponent = 1 - (2 * pressure if self._competition_s > 0 else pressure)
        limit: float = max(1.0, key_amount / unit) ** exponent
        if (unit_count := shares.by_tenant.get(compute_tenant_id(*tenant), 0) / unit) >= 1:
            # A heavy tenant's share goes to its requests that can still meet the TTFT target.
            return unit_count >= limit or (
                is_overdue and unit_count * unit > sum(shares.by_key.values()) / len(shares.by_tenant)
            )
        # The probability must reach 0, or enough attempts would take the reserved streams too.
        return limit < 1 and random.random() >= limit * (1 + exponent)
