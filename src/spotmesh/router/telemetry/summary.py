"""A router's health and demand, derived from its workers' reports. Performs no I/O."""

import statistics
from collections import Counter
from collections.abc import Collection

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import (
    ID_SAMPLE_PERIOD,
    MAX_UNSAMPLED_BODY_EVENTS,
    NO_REPLICA_REASON,
    DemandReport,
)
from spotmesh.protocol.replicas import ReplicaEntry
from spotmesh.protocol.status import TrafficStatus
from spotmesh.protocol.traffic import (
    MAX_HEALTHY_ERROR_SHARE,
    describe_causes,
    get_failed_share,
    get_refused_share,
)
from spotmesh.router.errors import CLIENT_CAUSES
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.messages import Dependency, WorkerReport

STARTING_REASON = "workers are starting"
DRAINING_REASON = "the router is draining"
ONLY_OVERFLOW_REASON = "only the overflow endpoint serves"
"""Load balancers take such a router for ready. Controllers take it for one without replicas."""


def _get_refusal_reason(report: WorkerReport) -> str | None:
    """Return None if the worker serves requests."""
    return (
        None
        if report.unready_reason == ONLY_OVERFLOW_REASON and report.is_listening
        else report.unready_reason
    )


class RouterSummary:
    def __init__(self, config: ServiceConfig, name: str, reports: Collection[WorkerReport]) -> None:
        self._config = config
        self._name = name
        self._reports = reports
        self.open_stream_count = sum(report.stream_count for report in reports)
        # These two are estimates, which are exact near the floor.
        self.ready_replica_count = max((report.ready_replica_count for report in reports), default=0)
        self.ready_region_count = max((report.ready_region_count for report in reports), default=0)
        self.ledger_error = next((report.ledger_error for report in reports if report.ledger_error), None)

    def estimate_capacity_streams(self, entries: Collection[ReplicaEntry]) -> int:
        """Assume that the ready replicas have the directory's mix of machine types."""
        units = [self._config.get_capacity_units(entry.machine_type) for entry in entries] or [1]
        return round(self.ready_replica_count * statistics.fmean(units) * self._config.replica.rated_streams)

    def get_unready_reason(self) -> str | None:
        """Return None if every worker can serve."""
        if len(self._reports) < self._config.routers[self._name].worker_count:
            return STARTING_REASON
        return next(filter(None, map(_get_refusal_reason, self._reports)), None)

    def get_outage_reason(self) -> str | None:
        """Return None if any worker can serve."""
        reasons = list(map(_get_refusal_reason, self._reports)) or [STARTING_REASON]
        return reasons[0] if all(reasons) else None

    def list_served_dependencies(self) -> set[Dependency]:
        """Return those with which some worker serves clients."""
        reports = [report for report in self._reports if not report.unready_reason]
        if any(report.is_ledger_responsive for report in reports):
            return {"replicas", "ledger"}
        return {"replicas"} if reports else set()

    def list_lacking_dependencies(self) -> set[Dependency]:
        """Return those that every listening worker lacks. An overflow agent counts as a replica."""
        reports = [report for report in self._reports if report.is_listening]
        lacking: set[Dependency] = set()
        if reports and all(
            report.unready_reason == NO_REPLICA_REASON and not report.overflow_stream_limit
            for report in reports
        ):
            lacking.add("replicas")
        if reports and not any(report.is_ledger_responsive for report in reports):
            lacking.add("ledger")
        return lacking

    def get_degraded_reasons(self, traffic: TrafficStatus) -> list[str]:
        config, name, reasons = self._config, self._name, []
        if (
            self.ready_replica_count < config.min_ready_replicas
            or self.ready_region_count < config.min_regions
        ):
            reasons.append(
                f"router {name} reaches {self.ready_replica_count} ready replicas in "
                f"{self.ready_region_count} regions; "
                f"the floor is {config.min_ready_replicas} in {config.min_regions}"
            )
        if reason := self.get_unready_reason():
            reasons.append(f"router {name} is not ready: {reason}")
        if self.ledger_error:
            reasons.append(f"router {name} refuses requests with an ID; the ledger: {self.ledger_error}")
        for verb, share, rates in (
            ("refused", get_refused_share(traffic), traffic.refusals_by_cause),
            ("failed", get_failed_share(traffic), traffic.failures_by_cause),
        ):
            if share > MAX_HEALTHY_ERROR_SHARE:
                reasons.append(f"router {name} {verb} {share:.1%} of its attempts: {describe_causes(rates)}")
        return reasons

    def build_demand_report(
        self, counters: Counters, interval_s: float, instance_id: str, is_directory_current: bool
    ) -> DemandReport:
        """counters covers the last interval_s."""
        totals = counters.totals
        generating_count = self.open_stream_count - sum(report.committing_count for report in self._reports)
        flex_count = sum(report.flex_stream_count for report in self._reports)
        events = counters.body_events
        anonymous_refusal_count = sum(event < 0 for event in events)
        period = ID_SAMPLE_PERIOD if len(events) > MAX_UNSAMPLED_BODY_EVENTS else 1

        def count_admitted(prefix: str) -> int:
            withdrawn_count = totals[f"{prefix}duplicates"] + totals[f"{prefix}late_refusals"]
            return max(0, totals[f"{prefix}admitted"] - withdrawn_count)

        return DemandReport(
            router_name=self._name,
            instance_id=instance_id,
            is_directory_current=is_directory_current,
            region=self._config.routers[self._name].region,
            interval_s=interval_s,
            open_stream_count=max(0, generating_count - flex_count),
            attempt_count=totals["attempts"],
            admitted_count=count_admitted(""),
            refused_count=totals["refused"],
            prompt_token_count=totals["prompt_tokens"],
            sampled_ids=counters.sampled_ids,
            ttft_counts=counters.ttft_counts,
            engine_prompt_token_count=totals["engine_prompt_tokens"],
            cached_prompt_token_count=totals["cached_prompt_tokens"],
            flex_open_stream_count=flex_count,
            flex_admitted_count=count_admitted("flex_"),
            flex_refused_count=totals["flex_refused"],
            refusal_counts=counters.refusals,
            failure_counts={
                code: count for code, count in counters.failures.items() if code not in CLIENT_CAUSES
            },
            unready_reason=self.get_outage_reason()
            or (None if self.list_served_dependencies() else NO_REPLICA_REASON),
            ledger_error=self.ledger_error,
            ready_replica_count=self.ready_replica_count,
            anonymous_attempt_count=len(events) - anonymous_refusal_count,
            anonymous_refusal_count=anonymous_refusal_count,
            body_events=[event for event in events if max(event, ~event) % period == 0],
            body_sample_period=period,
            is_saturated=sum(report.load for report in self._reports) > len(self._reports),
            overflow_stream_count=sum(report.overflow_stream_count for report in self._reports),
            overflow_stream_limit=min((report.overflow_stream_limit for report in self._reports), default=0),
            resident_stream_counts=sum(
                (Counter(report.resident_stream_counts) for report in self._reports), Counter[str]()
            ),
            revision_counts=counters.by_revision,
            resident_refusal_counts=counters.resident_refusals,
            resident_prompt_token_counts=counters.resident_prompt_tokens,
        )
