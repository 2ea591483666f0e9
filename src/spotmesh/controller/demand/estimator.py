"""Demand from the routers' reports: refusals included, retries counted once. No I/O.

All routers sample the same IDs, so the share of sampled attempts whose ID is new gives the share of first
attempts. The estimate never falls because a router or its clients cannot be observed.
"""

import itertools
import math
from collections import deque
from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from spotmesh.config.service import FleetConfig
from spotmesh.controller.demand.cached_share import CachedShareEstimator
from spotmesh.controller.demand.resident_shares import ResidentTotals
from spotmesh.controller.demand.retries import FirstAttempts, RetryDetector
from spotmesh.controller.demand.streams import StreamDemandModel, TrafficSample
from spotmesh.policy.base import Demand
from spotmesh.protocol.control import DemandReport

WINDOW_S = 10.0
ROUTER_TIMEOUT_S = 3.0
SILENT_ROUTER_RETENTION_S = 120.0
UNREPORTED_SHARE = 0.05
"""Replicas with this share of requests more than the routers report serve a silent router's clients."""
COMPARISON_LENGTH = 30
"""The two counts are sampled at different times, so they are compared over this many calls of update()."""
MAX_REPORT_GAP_S = 2.0
RECOVERY_S = WINDOW_S + 5.0
"""After a gap in its reports, a router reads the requests that queued during the gap and reports them as
current. It counts as silent for this long, until that burst has left its window."""
EXPIRED_SHARE = 0.05
"""Of a router's attempts. With more IDs refused after a ledger's recovery, the demand is held."""
MAX_RECOVERY_S = 60.0
"""A router whose gaps continue for this long is counted again, so that demand cannot freeze."""
MAX_WARM_UP_S = 120.0
"""Demand is published after this much traffic, even if the admitted rate was never steady."""
MIN_IDLE_DURATION_S = 900.0
"""A service that has never had traffic keeps initial_replicas for this long, or for two load times."""
MIN_SAMPLED_ATTEMPTS = 30
"""With fewer in the window, the share of first attempts is too noisy to override the admitted count."""


@dataclass(slots=True)
class _Totals:
    """Rates per second, except for open_streams."""

    open_streams: float = 0.0
    attempts: float = 0.0
    admitted: float = 0.0
    refused: float = 0.0
    prompt_tokens: float = 0.0
    sampled_attempts: float = 0.0
    sampled_first_attempts: float = 0.0
    anonymous_attempts: float = 0.0
    anonymous_first_attempts: float = 0.0
    attempts_by_geography: dict[str, float] = field(default_factory=dict)
    resident: ResidentTotals = field(default_factory=ResidentTotals)

    def get_unique_rate(self) -> float:
        first_share = self.sampled_first_attempts / self.sampled_attempts if self.sampled_attempts else 1.0
        rate = (self.attempts - self.anonymous_attempts) * first_share + max(self.anonymous_first_attempts, 0)
        rate = min(rate, self.admitted + self.refused)
        return rate if self.sampled_attempts * WINDOW_S >= MIN_SAMPLED_ATTEMPTS else max(rate, self.admitted)

    def get_traffic_sample(self) -> TrafficSample:
        return TrafficSample(self.open_streams, self.admitted, self.get_unique_rate())

    def estimate_relative_error(self) -> float:
        """Return the standard error of the share of first attempts, relative to that share."""
        if not self.sampled_first_attempts:
            return 0.0
        attempts_per_id = self.sampled_attempts / self.sampled_first_attempts
        # Retries come in runs, so their count per ID has about twice the variance of a Poisson count.
        variance = 2 * max(attempts_per_id - 1, 0.0)
        return math.sqrt(variance / (self.sampled_first_attempts * WINDOW_S)) / attempts_per_id


@dataclass(slots=True)
class _RouterWindow:
    reports: deque[tuple[DemandReport, FirstAttempts]] = field(default_factory=deque)
    duration_s: float = 0.0
    min_duration_s: float = 0.0
    """WINDOW_S for a router's successor, whose clients' earlier requests are still in other windows."""
    reported_at: float = 0.0
    service_demand: Demand | None = None
    """The estimate for the whole service at reported_at."""


@dataclass(slots=True)
class _Recovery:
    started_at: float
    ends_at: float
    window_before_gap: _RouterWindow


def _get_stream_count(demand: Demand) -> float:
    return demand.stream_count


def _count_expired_ids(report: DemandReport) -> int:
    """A recovered ledger refuses these. Clients retry with new IDs, so the count is no measure of demand."""
    return min(report.refusal_counts.get("request_id_expired", 0), report.refused_count)


def _are_clients_blocked(reports: Sequence[DemandReport]) -> bool:
    """Whether requests may fail before a router counts them.

    A load balancer moves clients from an unready router to a ready one, but not from an expired certificate.
    """
    is_outage = bool(reports) and all(report.unready_reason for report in reports)
    return is_outage or any(
        report.certificate_error or _count_expired_ids(report) > EXPIRED_SHARE * report.attempt_count
        for report in reports
    )


def compute_stream_slowdown(loads: Sequence[tuple[int, float]], rated_streams: float) -> float:
    """Return how many times longer streams last than at the default type's rated speed.

    `loads` has (stream_count, speed) for each ready replica, with speed relative to that rated speed.
    """
    open_count = sum(stream_count for stream_count, _ in loads)
    rated_speed_count = sum(stream_count * speed for stream_count, speed in loads)
    if not rated_speed_count:
        return 1.0
    # The mean, and not each replica's own utilization: uneven load must not lower the demand.
    utilization = open_count / (len(loads) * rated_streams)
    return max(utilization, 1.0) * open_count / rated_speed_count


class DemandEstimator:
    def __init__(self, config: FleetConfig, router_names: Iterable[str] = ()) -> None:
        self.demand: Demand | None = None
        """As of the last call of update()."""
        self.early_stream_count = 0.0
        """The estimate while demand is None. Streams are still accumulating, so it has no usable trend."""
        self.requests_per_s = 0.0
        """First attempts, at the routers that report."""
        self._config = config
        self._router_names = set(router_names)
        self._reported_names: set[str] = set()
        self._routers: dict[tuple[str, str], _RouterWindow] = {}
        """By router name and instance ID."""
        self._recoveries: dict[tuple[str, str], _Recovery] = {}
        self._unreported_counts: deque[float] = deque(maxlen=COMPARISON_LENGTH)
        self._partial_counts: deque[bool] = deque(maxlen=COMPARISON_LENGTH)
        """For each of those, whether it lacks the requests of a silent replica."""
        self._complete_demand: Demand | None = None
        """The last estimate from before the reports lacked some clients."""
        self._blocked_at = -math.inf
        """When clients last could not reach a router that would count them."""
        self._inherited_stream_count = 0.0
        self._retries = RetryDetector()
        self._first_report_at = math.inf
        self._first_traffic_at = math.inf
        self._streams = StreamDemandModel()
        self._cached_share = CachedShareEstimator(config.replica.load_time_s)

    @property
    def has_unreported_requests(self) -> bool:
        """Whether the replicas' counts suggest that a silent router serves clients."""
        return self.has_recent_unreported_requests(COMPARISON_LENGTH)

    def has_recent_unreported_requests(self, update_count: int) -> bool:
        """Compare the counts over only the last update_count calls of update()."""
        return sum(itertools.islice(reversed(self._unreported_counts), update_count)) > 0

    @property
    def has_silent_router(self) -> bool:
        """Whether a router does not report, or is within RECOVERY_S of a gap in its reports."""
        return bool(self._unreported_counts)

    @property
    def is_comparison_complete(self) -> bool:
        """Until then, has_unreported_requests may be sampling noise."""
        return len(self._unreported_counts) == COMPARISON_LENGTH

    @property
    def steady_stream_duration_s(self) -> float | None:
        return self._streams.get_median_duration_s() if self._streams.is_steady else None

    def set_config(self, config: FleetConfig) -> None:
        """Recorded reports may name a region that config lacks."""
        self._config = replace(config, regions=self._config.regions | config.regions)

    def record_report(self, report: DemandReport, now: float) -> None:
        if report.interval_s <= 0 or report.region not in self._config.regions:
            return
        self._cached_share.record_report(report, now)
        window = self._select_window(report, now)
        window.reports.append((report, self._retries.count_first_attempts(report, now)))
        window.duration_s += report.interval_s
        window.reported_at, window.service_demand = now, self.demand
        while window.duration_s - window.reports[0][0].interval_s >= WINDOW_S:
            window.duration_s -= window.reports.popleft()[0].interval_s
        self._first_report_at = min(self._first_report_at, now)
        if report.attempt_count or report.open_stream_count:
            self._first_traffic_at = min(self._first_traffic_at, now)

    def inherit_forecast(self, replica_count: float | None, stream_duration_s: float | None) -> None:
        """Record the stored forecast, which replaces an earlier estimate while this process has none."""
        self._streams.inherited_duration_s = stream_duration_s
        if self.demand is None and replica_count is not None:
            self._inherited_stream_count = replica_count * self._config.replica.rated_streams

    def update(
        self,
        now: float,
        stream_slowdown: float = 1.0,
        open_request_count: int = 0,
        has_silent_replicas: bool = False,
        stopped_names: Set[str] = frozenset(),
    ) -> None:
        """Recompute demand and requests_per_s. Call it about once a second.

        `stream_slowdown` is the result of compute_stream_slowdown(). `open_request_count` is the count of the
        replicas that report. `stopped_names` are the routers whose hosts refuse connections.
        """
        self._compare_request_counts(now, open_request_count, has_silent_replicas, stopped_names)
        self._update_demand(now, stream_slowdown)
        live = [window for window in self._routers.values() if now - window.reported_at <= ROUTER_TIMEOUT_S]
        if _are_clients_blocked([window.reports[-1][0] for window in live]):
            self._blocked_at = now
        is_blocked = now - self._blocked_at < RECOVERY_S
        if not self.has_unreported_requests and not any(self._partial_counts) and not is_blocked:
            self._complete_demand = self.demand
        elif self.demand is not None:
            inherited = msgspec.structs.replace(self.demand, stream_count=self._inherited_stream_count)
            self.demand = max(self.demand, self._complete_demand or inherited, key=_get_stream_count)
        self.requests_per_s = self._sum_windows(live).get_unique_rate()

    def _compare_request_counts(
        self, now: float, open_request_count: int, has_silent_replicas: bool, stopped_names: Set[str]
    ) -> None:
        """A silent router may still serve clients, as it does when only its link has failed."""
        reports = [window.reports[-1][0] for window in self._group_windows(now)[0]]
        silent_names = (self._router_names | self._reported_names) - {item.router_name for item in reports}
        if not silent_names:
            self._unreported_counts.clear()
            self._partial_counts.clear()
        else:
            reported_count = sum(item.open_stream_count + item.flex_open_stream_count for item in reports)
            # Three standard deviations of the mean difference between two Poisson counts. A sample of 0
            # does not show that their mean is 0.
            noise_count = 3 * math.sqrt(2 * max(reported_count, 1) / COMPARISON_LENGTH)
            if silent_names <= stopped_names:
                # Only a firewall could hide such a router, so the bound must hold for periodic requests too:
                # each admitted one may have been open at the replica's sample, and not at the router's.
                admitted_count = sum(item.admitted_count + item.flex_admitted_count for item in reports)
                noise_count = max(noise_count, admitted_count)
            margin_count = UNREPORTED_SHARE * reported_count + noise_count
            self._unreported_counts.append(open_request_count - reported_count - margin_count)
            self._partial_counts.append(has_silent_replicas)

    def _select_window(self, report: DemandReport, now: float) -> _RouterWindow:
        """Return the window that the report belongs to. A gap starts a new window and a recovery."""
        key = (report.router_name, report.instance_id)
        if key not in self._routers:
            self._remove_predecessors(report.router_name, now)
            is_successor = report.router_name in self._reported_names
            self._routers[key] = _RouterWindow(min_duration_s=WINDOW_S if is_successor else 0.0)
            self._reported_names.add(report.router_name)
        window = self._routers[key]
        if window.reports and max(now - window.reported_at, report.interval_s) > MAX_REPORT_GAP_S:
            recovery = self._recoveries.setdefault(key, _Recovery(now, now, window))
            recovery.ends_at = now + RECOVERY_S
            if now - recovery.started_at < MAX_RECOVERY_S:
                window = self._routers[key] = _RouterWindow()
        elif key in self._recoveries and now >= self._recoveries[key].ends_at:
            del self._recoveries[key]
        return window

    def _remove_predecessors(self, name: str, now: float) -> None:
        for key, window in list(self._routers.items()):
            if key[0] == name and now - window.reported_at > SILENT_ROUTER_RETENTION_S:
                del self._routers[key]
                self._recoveries.pop(key, None)

    def _group_windows(self, now: float) -> tuple[list[_RouterWindow], list[_RouterWindow]]:
        """Return the windows of the live routers, and of those that fell silent recently."""
        live: list[_RouterWindow] = []
        silent: list[_RouterWindow] = []
        for key, window in self._routers.items():
            recovery = self._recoveries.get(key)
            if recovery and window.reported_at - recovery.started_at >= MAX_RECOVERY_S:
                recovery = None
            if recovery is None and now - window.reported_at <= ROUTER_TIMEOUT_S:
                live.append(window)
            elif now - window.reported_at <= SILENT_ROUTER_RETENTION_S:
                silent.append(recovery.window_before_gap if recovery else window)
        return live, silent

    def _update_demand(self, now: float, stream_slowdown: float) -> None:
        live, silent = self._group_windows(now)
        if not live:
            return
        totals = self._sum_windows(live)
        self._streams.add_sample(totals.get_traffic_sample(), stream_slowdown)
        if self._is_warm(now):
            self.demand = self._account_for_silent_routers(self._compute_demand(totals), live, silent)
        elif now - self._first_traffic_at >= WINDOW_S:
            self.early_stream_count = self._compute_demand(totals).stream_count

    def _is_warm(self, now: float) -> bool:
        if self._first_traffic_at <= now:
            return self._streams.is_steady or now - self._first_traffic_at >= MAX_WARM_UP_S
        return now - self._first_report_at >= max(MIN_IDLE_DURATION_S, 2 * self._config.max_load_time_s)

    def _account_for_silent_routers(
        self, live_demand: Demand, live: list[_RouterWindow], silent: list[_RouterWindow]
    ) -> Demand:
        """Keep the estimate from falling, but never raise it.

        A silent router's clients either stay with it or move to the others. Adding its last window would
        count those that moved twice.
        """
        earlier_demands = [window.service_demand for window in silent if window.service_demand]
        if not earlier_demands:
            return live_demand
        upper_bound = self._compute_demand(self._sum_windows(live + silent))
        held_demand = min(max(earlier_demands, key=_get_stream_count), upper_bound, key=_get_stream_count)
        return max(live_demand, held_demand, key=_get_stream_count)

    def _sum_windows(self, windows: list[_RouterWindow]) -> _Totals:
        totals = _Totals()
        for window in windows:
            geography = self._config.regions[window.reports[-1][0].region].geography
            weight = 1 / max(window.duration_s, window.min_duration_s)
            totals.open_streams += self._count_open_streams(window, weight)
            attempts = sum(report.attempt_count for report, _ in window.reports) * weight
            totals.attempts += attempts
            totals.attempts_by_geography[geography] = (
                totals.attempts_by_geography.get(geography, 0) + attempts
            )
            for report, first_attempts in window.reports:
                totals.resident.add_report(report, weight)
                totals.admitted += report.admitted_count * weight
                totals.refused += (report.refused_count - _count_expired_ids(report)) * weight
                totals.prompt_tokens += report.prompt_token_count * weight
                totals.sampled_attempts += len(report.sampled_ids) * weight
                totals.sampled_first_attempts += first_attempts.sampled_id_count * weight
                totals.anonymous_attempts += report.anonymous_attempt_count * weight
                totals.anonymous_first_attempts += first_attempts.anonymous_count * weight
        return totals

    def _count_open_streams(self, window: _RouterWindow, weight: float) -> float:
        """A saturated router's streams wait for its CPU, so their duration says nothing about replicas."""
        if self._streams.is_steady and any(report.is_saturated for report, _ in window.reports):
            admitted_count = sum(report.admitted_count for report, _ in window.reports)
            return self._streams.predict_open_streams(admitted_count * weight)
        return window.reports[-1][0].open_stream_count

    def _compute_demand(self, totals: _Totals) -> Demand:
        unique_rate = totals.get_unique_rate()
        if not totals.attempts:
            return Demand(
                totals.open_streams, 0.0, {}, resident_shares=dict.fromkeys(totals.resident.limits, 0.0)
            )
        stream_count = self._streams.estimate_stream_count(totals.get_traffic_sample())
        cached_shares = self._cached_share.get_shares()
        demand = Demand(
            stream_count,
            totals.prompt_tokens / totals.attempts * unique_rate,
            {name: rate / totals.attempts for name, rate in totals.attempts_by_geography.items()},
            cached_shares.forecast,
            stream_count / unique_rate if stream_count and unique_rate else 1.0,
            totals.estimate_relative_error(),
            cached_shares.forecast - cached_shares.current,
        )
        served_share = min(totals.admitted / unique_rate, 1.0) if unique_rate else 1.0
        shares = totals.resident.compute_shares(demand, served_share, self._config.replica)
        return replace(demand, resident_shares=shares)
