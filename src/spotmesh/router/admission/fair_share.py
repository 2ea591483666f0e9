"""Ranks clients by their use of a resource: this worker's capacity, or its replicas' streams or prefill.

A client with a lower priority has lower limits, so a shortage settles where exactly the heaviest clients are
capped. That is max-min fairness, with no estimate of any client's rate, which retries would distort. API keys
are ranked first, since a client chooses the names of its tenants. See journal/decisions/priority-limits.md.
"""

import math
from collections.abc import Callable, Iterable

from spotmesh.protocol.load import ClientShares, ResourceShares, Tenant, compute_tenant_id

HISTORY_WINDOW_S = 20.0
"""A few stream durations. A refused tenant is expected back for this long, and longer demand is no surge."""


def normalize_to_range(value: float, value_range: tuple[float, float]) -> float:
    """Return 0 at or below the range, 1 at or above it, and a linear share within it."""
    low, high = value_range
    return min(1.0, max(0.0, (value - low) / (high - low)))


class _Ranking:
    """The extremes are those at the time of construction. shares may change afterwards."""

    def __init__(self, shares: ResourceShares) -> None:
        self.shares = shares
        self._total_amount = sum(shares.by_key.values())
        self._heaviest_key_id = max(shares.by_key, key=shares.by_key.__getitem__, default=None)
        self._max_key_amount = max(shares.by_key.values(), default=0.0)
        self._max_tenant_amount = max(shares.by_tenant.values(), default=0.0)

    def get_priority(self, tenant: Tenant, is_overdue: bool) -> float:
        """Return from 1 for the heaviest client to 2 for an idle one, or 0 for a heavy one's late retry."""
        shares, has_several_keys = self.shares, len(self.shares.by_key) > 1
        if tenant.api_key_id != self._heaviest_key_id:
            key_amount = shares.by_key.get(tenant.api_key_id, 0.0)
            return self._compare_with_heaviest(key_amount, self._max_key_amount, 1.5, 2.0)
        amount = shares.by_tenant.get(compute_tenant_id(*tenant), 0.0)
        if is_overdue and amount * len(shares.by_tenant) > self._total_amount:
            return 0.0
        return self._compare_with_heaviest(amount, self._max_tenant_amount, 1.0, 2 - has_several_keys / 2)

    def _compare_with_heaviest(self, amount: float, max_amount: float, low: float, high: float) -> float:
        """Beside a client with most of the resource, far lighter ones get every burst, at its expense."""
        if max_amount > max(1.0, self._total_amount / 2, 1.5 * amount):
            return math.inf
        return high - (high - low) * min(1.0, amount / max_amount) if max_amount else high


class LoadShedder:
    def __init__(self, list_reports: Callable[[], Iterable[ClientShares]] = tuple) -> None:
        """list_reports returns the latest report of each replica. It is called only in a shortage."""
        self.open_count = 0
        """Of requests. Each may have several streams."""
        self._list_reports = list_reports
        self._worker_shares = ResourceShares()
        self._worker_ranking: _Ranking | None = None
        self._fleet_rankings: tuple[_Ranking, _Ranking] | None = None
        self._last_tenant: Tenant | None = None
        self._competition_s = 0.0
        """Positive while several tenants have met long prefill queues. A refused one is in no report."""

    def run_tick(self, interval_s: float) -> None:
        self._competition_s -= interval_s
        self._worker_ranking = self._fleet_rankings = None

    def get_worker_priority(self, tenant: Tenant, is_overdue: bool) -> float:
        if self._worker_ranking is None:
            self._worker_ranking = _Ranking(self._worker_shares)
        return self._worker_ranking.get_priority(tenant, is_overdue)

    def get_stream_priority(self, tenant: Tenant, is_overdue: bool) -> float:
        return self._get_fleet_rankings()[0].get_priority(tenant, is_overdue)

    def get_prefill_priority(self, tenant: Tenant) -> float:
        """A sole tenant may fill the queues."""
        if self._last_tenant not in (None, tenant):
            self._competition_s = HISTORY_WINDOW_S
        self._last_tenant, ranking = tenant, self._get_fleet_rankings()[1]
        is_sole = self._competition_s <= 0 and len(ranking.shares.by_tenant) <= 1
        return 2.0 if is_sole else ranking.get_priority(tenant, is_overdue=False)

    def has_competitor(self, tenant: Tenant) -> bool:
        """Return whether another tenant has streams."""
        amounts = self._get_fleet_rankings()[0].shares.by_tenant
        return len(amounts) > (compute_tenant_id(*tenant) in amounts)

    def add_stream(self, tenant: Tenant, choice_count: int = 1) -> None:
        self.open_count += 1
        self._add_to_shares(tenant, choice_count)

    def remove_stream(self, tenant: Tenant, choice_count: int = 1) -> None:
        self.open_count -= 1
        self._add_to_shares(tenant, -choice_count)

    def _add_to_shares(self, tenant: Tenant, stream_count: int) -> None:
        tenant_id = compute_tenant_id(*tenant)
        self._worker_shares.add_amount(tenant.api_key_id, tenant_id, stream_count)
        if self._fleet_rankings is not None:
            self._fleet_rankings[0].shares.add_amount(tenant.api_key_id, tenant_id, stream_count)

    def _get_fleet_rankings(self) -> tuple[_Ranking, _Ranking]:
        if self._fleet_rankings is None:
            shares = ClientShares()
            shares.streams.add_shares(self._worker_shares)
            for report in self._list_reports():
                shares.streams.add_shares(report.streams)
                shares.prefill_s.add_shares(report.prefill_s)
            self._fleet_rankings = _Ranking(shares.streams), _Ranking(shares.prefill_s)
        return self._fleet_rankings
