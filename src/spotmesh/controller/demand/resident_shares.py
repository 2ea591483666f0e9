"""The share of the demand that each residency limit covers. No I/O."""

from collections import defaultdict

from spotmesh.config.service import ReplicaConfig
from spotmesh.policy.base import Demand
from spotmesh.protocol.control import DemandReport


class _Amounts:
    """A total, and its parts by comma-separated geographies."""

    def __init__(self) -> None:
        self.parts: defaultdict[str, float] = defaultdict(float)
        self._total = 0.0

    def add_counts(self, total: int, parts: dict[str, int], weight: float) -> None:
        self._total += total * weight
        for name, count in parts.items():
            self.parts[name] += count * weight

    def get_share(self, name: str) -> float:
        return min(self.parts.get(name, 0.0) / self._total, 1.0) if self._total else 0.0


class ResidentTotals:
    def __init__(self) -> None:
        self._streams, self._refusals, self._prompt_tokens = _Amounts(), _Amounts(), _Amounts()
        self.limits: set[str] = set()

    def add_report(self, report: DemandReport, weight: float) -> None:
        self.limits.update(report.residency_limits)
        stream_weight = weight * report.interval_s
        self._streams.add_counts(report.open_stream_count, report.resident_stream_counts, stream_weight)
        self._refusals.add_counts(report.refused_count, report.resident_refusal_counts, weight)
        self._prompt_tokens.add_counts(report.prompt_token_count, report.resident_prompt_token_counts, weight)

    def compute_shares(self, demand: Demand, served_share: float, replica: ReplicaConfig) -> dict[str, float]:
        """served_share is of the first attempts. The rest is divided like the refusals."""
        stream_units = demand.stream_count / replica.rated_streams
        prefill_units = (
            demand.prompt_tokens_per_s * (1 - demand.cached_token_share) / replica.prefill_tokens_per_s
        )
        shares = dict.fromkeys(self.limits, 0.0)
        for name in self._streams.parts.keys() | self._refusals.parts.keys():
            stream_share = served_share * self._streams.get_share(name)
            stream_share += (1 - served_share) * self._refusals.get_share(name)
            units = max(stream_share * stream_units, self._prompt_tokens.get_share(name) * prefill_units)
            if units:
                shares[name] = units / max(stream_units, prefill_units)
        return shares
