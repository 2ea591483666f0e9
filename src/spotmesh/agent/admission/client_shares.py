"""Which API keys and tenants use the most of one replica, so that workers share a shortage alike. No I/O."""

import heapq
import math

from spotmesh.protocol.frames import STATUS_INTERVAL_S
from spotmesh.protocol.load import ClientShares, ResourceShares, Workload

REPORTED_CLIENT_COUNT = 12
"""Per resource, of keys and of tenants each. Any other client has under a twelfth of this replica."""
TRACKED_CLIENT_COUNT = 256
PREFILL_MEMORY_S = 5.0
REPORTS_PER_S = 50
"""To all workers together. A ranking is most of a Status, and a large fleet's workers each sum many."""
MAX_RANKING_AGE_S = 1.0


def _select_largest(amounts: dict[int, float], count: int) -> dict[int, float]:
    return {each: amounts[each] for each in heapq.nlargest(count, amounts, key=amounts.__getitem__)}


def _select_heaviest_clients(shares: ResourceShares, count: int) -> ResourceShares:
    return ResourceShares(_select_largest(shares.by_key, count), _select_largest(shares.by_tenant, count))


def _subtract_amounts(
    client_ids: dict[int, float], total: dict[int, float], own: dict[int, float]
) -> dict[int, float]:
    return {each: amount for each in client_ids if (amount := total.get(each, 0) - own.get(each, 0))}


class ShareAccount:
    """The streams of one worker, which it counts itself."""

    def __init__(self) -> None:
        self.streams = ResourceShares()
        self.reported_at = -math.inf


class ShareMeter:
    def __init__(self) -> None:
        self._streams = ResourceShares()
        self._prefill = ResourceShares()
        self._heaviest = ClientShares()
        self._ranked_at = -math.inf

    def add_stream(self, account: ShareAccount, workload: Workload, prefill_s: float) -> None:
        if workload.has_share:
            self._prefill.add_amount(workload.api_key_id, workload.tenant_id, prefill_s)
            for shares in (self._streams, account.streams):
                shares.add_amount(workload.api_key_id, workload.tenant_id, workload.stream_count)

    def remove_stream(self, account: ShareAccount, workload: Workload) -> None:
        if workload.has_share:
            for shares in (self._streams, account.streams):
                shares.add_amount(workload.api_key_id, workload.tenant_id, -workload.stream_count)

    def take_report(self, account: ShareAccount, account_count: int, now: float) -> ClientShares | None:
        """Return None if the account already has the current ranking."""
        if now - self._ranked_at >= max(
            STATUS_INTERVAL_S, min(MAX_RANKING_AGE_S, account_count / REPORTS_PER_S)
        ):
            self._rank_clients(now)
        if account.reported_at == self._ranked_at:
            return None
        account.reported_at = self._ranked_at
        heaviest, total, own = self._heaviest.streams, self._streams, account.streams
        other_streams = ResourceShares(
            _subtract_amounts(heaviest.by_key, total.by_key, own.by_key),
            _subtract_amounts(heaviest.by_tenant, total.by_tenant, own.by_tenant),
        )
        return ClientShares(other_streams, self._heaviest.prefill_s)

    def _rank_clients(self, now: float) -> None:
        decay, self._ranked_at = math.exp((self._ranked_at - now) / PREFILL_MEMORY_S), now
        self._prefill = _select_heaviest_clients(self._prefill, TRACKED_CLIENT_COUNT)
        for amounts in (self._prefill.by_key, self._prefill.by_tenant):
            for client_id in list(amounts):
                # Below a millisecond, a client no longer counts as active.
                if (amount := amounts.pop(client_id) * decay) > 0.001:
                    amounts[client_id] = amount
        self._heaviest = ClientShares(
            _select_heaviest_clients(self._streams, REPORTED_CLIENT_COUNT),
            _select_heaviest_clients(self._prefill, REPORTED_CLIENT_COUNT),
        )
