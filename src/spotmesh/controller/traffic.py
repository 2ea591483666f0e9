"""What clients got from each router in the last few seconds, by the routers' own reports. No I/O."""

from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import TTFT_BUCKETS_S, DemandReport
from spotmesh.protocol.status import RouterStatus, TrafficStatus

WINDOW_S = 10.0
REPORT_TIMEOUT_S = 4.0
UNCONFIGURED_RETENTION_S = 120.0
"""A router that this controller's configuration lacks is forgotten after this much silence."""


@dataclass(slots=True)
class _Router:
    reports: deque[DemandReport] = field(default_factory=deque)
    duration_s: float = 0.0
    reported_at: float = 0.0


class RouterRegistry:
    def __init__(self, config: ServiceConfig) -> None:
        self._config = config
        self._routers: dict[str, _Router] = {}

    def record_report(self, report: DemandReport, now: float) -> None:
        if report.interval_s <= 0:
            return
        router = self._routers.get(report.router_name)
        if router is None or now - router.reported_at > WINDOW_S:
            router = self._routers[report.router_name] = _Router()
        router.reports.append(report)
        router.duration_s, router.reported_at = router.duration_s + report.interval_s, now
        while router.duration_s - router.reports[0].interval_s >= WINDOW_S:
            router.duration_s -= router.reports.popleft().interval_s

    def count_reached_replicas(self, now: float) -> int:
        """Return the highest count of ready replicas that a router reports."""
        routers = self._get_reporting_routers(now).values()
        return max((router.reports[-1].ready_replica_count or 0 for router in routers), default=0)

    def build_service_traffic(self, now: float) -> TrafficStatus:
        return _summarize_traffic(self._get_reporting_routers(now).values())

    def build_router_statuses(self, now: float) -> dict[str, RouterStatus]:
        regions = {name: router.region for name, router in self._config.routers.items()}
        for name, router in self._routers.items():
            if now - router.reported_at <= UNCONFIGURED_RETENTION_S:
                regions[name] = router.reports[-1].region
        statuses = {name: RouterStatus(region=region, state="silent") for name, region in regions.items()}
        for name, router in self._get_reporting_routers(now).items():
            report = router.reports[-1]
            statuses[name] = RouterStatus(
                region=report.region,
                state="unready" if report.unready_reason else "ready",
                unready_reason=report.unready_reason,
                ledger_error=report.ledger_error,
                traffic=_summarize_traffic([router]),
            )
        return statuses

    def _get_reporting_routers(self, now: float) -> dict[str, _Router]:
        return {
            name: item for name, item in self._routers.items() if now - item.reported_at <= REPORT_TIMEOUT_S
        }


def _summarize_traffic(routers: Iterable[_Router]) -> TrafficStatus:
    rates: Counter[str] = Counter()
    refusal_rates: Counter[str] = Counter()
    failure_rates: Counter[str] = Counter()
    ttft_counts = [0] * (len(TTFT_BUCKETS_S) + 1)
    latest_reports = []
    for router in routers:
        latest_reports.append(router.reports[-1])
        for report in router.reports:
            counts = {
                "admitted": report.admitted_count,
                "refused": report.refused_count,
                "flex_admitted": report.flex_admitted_count,
                "flex_refused": report.flex_refused_count,
                "prompt_tokens": report.engine_prompt_token_count,
                "cached_tokens": report.cached_prompt_token_count,
            }
            for totals, additions in (
                (rates, counts),
                (refusal_rates, report.refusal_counts),
                (failure_rates, report.failure_counts),
            ):
                totals.update({name: count / router.duration_s for name, count in additions.items() if count})
            for index, count in enumerate(report.ttft_counts):
                ttft_counts[index] += count
    attempt_rate = rates["admitted"] + rates["refused"]
    return TrafficStatus(
        open_streams=sum(report.open_stream_count for report in latest_reports),
        requests_per_s=attempt_rate,
        attempts_per_s=attempt_rate,
        refusals_per_s=rates["refused"],
        refused_share=rates["refused"] / attempt_rate if attempt_rate else 0.0,
        refusals_by_cause=dict(refusal_rates.most_common()),
        failures_by_cause=dict(failure_rates.most_common()),
        ttft_p50_s=_estimate_ttft_quantile(ttft_counts, 0.5),
        ttft_p99_s=_estimate_ttft_quantile(ttft_counts, 0.99),
        cache_hit_rate=rates["cached_tokens"] / rates["prompt_tokens"] if rates["prompt_tokens"] else None,
        flex_open_streams=sum(report.flex_open_stream_count for report in latest_reports),
        flex_attempts_per_s=rates["flex_admitted"] + rates["flex_refused"],
        flex_refusals_per_s=rates["flex_refused"],
        reporting_routers=len(latest_reports),
    )


def _estimate_ttft_quantile(counts: list[int], quantile: float) -> float | None:
    """Interpolate within the bucket. Beyond the last bound, return that bound."""
    remaining_count = sum(counts) * quantile
    if not remaining_count:
        return None
    lower_bound = 0.0
    for count, upper_bound in zip(counts, TTFT_BUCKETS_S, strict=False):
        if remaining_count <= count:
            return lower_bound + (upper_bound - lower_bound) * remaining_count / count
        remaining_count -= count
        lower_bound = upper_bound
    return lower_bound
