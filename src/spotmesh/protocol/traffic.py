"""What clients got in the last few seconds, from demand reports. Routers and controllers share it. No I/O."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from spotmesh.protocol.control import TTFT_BUCKETS_S, DemandReport, RevisionCounts
from spotmesh.protocol.status import RevisionTraffic, RouterStatus, TrafficStatus

WINDOW_S = 10.0
MAX_HEALTHY_ERROR_SHARE = 0.01
MAX_CAUSE_COUNT = 3
ADDITIVE_FIELDS = (
    "open_streams",
    "requests_per_s",
    "attempts_per_s",
    "refusals_per_s",
    "flex_open_streams",
    "flex_attempts_per_s",
    "flex_refusals_per_s",
    "reporting_routers",
)


@dataclass(slots=True)
class TrafficWindow:
    """One router process's reports of the last WINDOW_S."""

    reports: deque[DemandReport] = field(default_factory=deque)
    duration_s: float = 0.0
    reported_at: float = 0.0

    def add_report(self, report: DemandReport, now: float) -> None:
        if now - self.reported_at > WINDOW_S:
            self.reports.clear()
            self.duration_s = 0.0
        self.reports.append(report)
        self.duration_s, self.reported_at = self.duration_s + report.interval_s, now
        while self.duration_s - self.reports[0].interval_s >= WINDOW_S:
            self.duration_s -= self.reports.popleft().interval_s


def build_router_status(region: str, windows: Sequence[TrafficWindow]) -> RouterStatus:
    """`windows` are those of one router's processes. It is ready if any of them is."""
    windows = [window for window in windows if window.reports]
    if not windows:
        return RouterStatus(region=region, state="silent")
    report = min((window.reports[-1] for window in windows), key=lambda item: bool(item.unready_reason))
    reason = report.worker_error or report.unready_reason or report.certificate_error
    return RouterStatus(
        region=report.region,
        state="unready" if reason else "ready",
        unready_reason=reason,
        ledger_error=report.ledger_error,
        warnings=report.warnings,
        traffic=summarize_traffic(windows),
    )


def get_refused_share(traffic: TrafficStatus) -> float:
    return traffic.refused_share


def get_failed_share(traffic: TrafficStatus) -> float:
    """A long stream may fail in a window without attempts."""
    failure_rate = sum(traffic.failures_by_cause.values())
    return failure_rate / max(traffic.attempts_per_s, failure_rate) if failure_rate else 0.0


def describe_causes(rates: Mapping[str, float]) -> str:
    """`rates` are by error code, the highest first."""
    return ", ".join(f"{code} {rate:,.1f}/s" for code, rate in list(rates.items())[:MAX_CAUSE_COUNT])


def add_traffic(total: TrafficStatus, traffic: TrafficStatus) -> TrafficStatus:
    """Add a router's counts and rates. The estimates and quantiles of `total` stay as they are."""
    sums = {name: getattr(total, name) + getattr(traffic, name) for name in ADDITIVE_FIELDS}
    for name in ("refusals_by_cause", "failures_by_cause"):
        sums[name] = dict((Counter(getattr(total, name)) + Counter(getattr(traffic, name))).most_common())
    sums["by_revision"] = _add_revision_rates(total.by_revision, traffic.by_revision)
    refused_share = sums["refusals_per_s"] / sums["attempts_per_s"] if sums["attempts_per_s"] else 0.0
    return msgspec.structs.replace(total, refused_share=refused_share, **sums)


def _add_revision_rates(
    totals: dict[str, RevisionTraffic], additions: dict[str, RevisionTraffic]
) -> dict[str, RevisionTraffic]:
    sums = additions | totals
    for revision in totals.keys() & additions.keys():
        rates = {
            name: getattr(totals[revision], name) + getattr(additions[revision], name)
            for name in ("answers_per_s", "failures_per_s", "resumes_per_s")
        }
        sums[revision] = msgspec.structs.replace(totals[revision], **rates)
    return sums


def _summarize_revisions(windows: Sequence[TrafficWindow]) -> dict[str, RevisionTraffic]:
    totals: defaultdict[str, RevisionCounts] = defaultdict(RevisionCounts)
    rates: Counter[tuple[str, str]] = Counter()
    names = ("answer_count", "failure_count", "resume_count")
    for window in windows:
        for revision, counts in (
            item for report in window.reports for item in report.revision_counts.items()
        ):
            totals[revision].add(counts)
            rates.update({(revision, name): getattr(counts, name) / window.duration_s for name in names})
    return {
        revision: RevisionTraffic(
            answers_per_s=rates[revision, "answer_count"],
            failures_per_s=rates[revision, "failure_count"],
            resumes_per_s=rates[revision, "resume_count"],
            ttft_p50_s=_estimate_ttft_quantile(counts.ttft_counts, 0.5),
            ttft_p99_s=_estimate_ttft_quantile(counts.ttft_counts, 0.99),
        )
        for revision, counts in totals.items()
    }


def summarize_traffic(windows: Iterable[TrafficWindow]) -> TrafficStatus:
    windows = list(windows)
    rates: Counter[str] = Counter()
    refusal_rates: Counter[str] = Counter()
    failure_rates: Counter[str] = Counter()
    ttft_counts = [0] * (len(TTFT_BUCKETS_S) + 1)
    latest_reports = []
    for window in windows:
        latest_reports.append(window.reports[-1])
        for report in window.reports:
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
                totals.update({name: count / window.duration_s for name, count in additions.items() if count})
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
        reporting_routers=len({report.router_name for report in latest_reports}),
        by_revision=_summarize_revisions(windows),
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
