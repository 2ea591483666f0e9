"""A router's Prometheus metrics, summed over its workers."""

from collections.abc import Iterator, Mapping
from itertools import accumulate

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric

from spotmesh.protocol.control import TTFT_BUCKETS_S
from spotmesh.router.errors import CLIENT_CAUSES
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.messages import WorkerReport

_PREFIX = "spotmesh_router_"
_TOTALS = {
    "admitted": "Standard requests admitted.",
    "refused": "Standard requests refused for lack of capacity or of the ledger.",
    "completed": "Responses marked complete.",
    "cancelled": "Admitted requests whose client hung up.",
    "duplicates": "Admitted requests that the ledger's claim stopped.",
    "resumes": "Streams that left a failed or slow replica.",
    "handovers": "Streams that left a replica before its reclaim or shutdown.",
    "reconnects": "Requests with a valid cursor, from clients that lost a router.",
    "receipts": "Whole answers whose client was given a receipt, with which it asks for the commit.",
    "replays": "Reconnects that a replica served from a retained answer.",
    "rejections": "New requests that an agent rejected.",
    "tokens": "Tokens of the streams that have ended.",
    "engine_prompt_tokens": "Prompt tokens of finished answers without flex, as the engines counted them.",
    "cached_prompt_tokens": "The part of engine_prompt_tokens that the engines found in their caches.",
    "handoffs": "Connections that a busy worker passed to a sibling.",
    "flex_admitted": "Flex requests admitted.",
    "flex_refused": "Flex requests refused.",
    "usage_records": "Usage records written to disk.",
    "lost_usage_records": "Usage records that a full buffer dropped, or that a killed worker never made.",
    "suppressed_log_lines": "Request log lines that the rate limit suppressed.",
}
_WORKER_GAUGES = {
    "streams": ("stream_count", "Open streams."),
    "connections": ("connection_count", "Open client connections."),
    "ready_links": ("ready_link_count", "Links to ready replicas."),
    "ejected_links": ("ejected_link_count", "Links to silent, slow or failing replicas."),
    "backlog_seconds": ("backlog_s", "Time to send to every stream that has tokens waiting."),
    "load_ratio": ("load", "1 is the most that the worker serves with smooth streams."),
    "pressure_ratio": ("pressure", "0 while no tenant is shed, up to 1."),
    "flush_interval_seconds": ("flush_interval_s", "How long agents batch tokens for this worker."),
}


def _list_ttft_buckets(counts: list[int]) -> list[tuple[str, float]]:
    return list(zip([*map(str, TTFT_BUCKETS_S), "+Inf"], accumulate(counts), strict=True))


def _collect_revision_metrics(counters: Counters) -> Iterator[Metric]:
    events = CounterMetricFamily(
        _PREFIX + "revision_events",
        "Answers, failures and resumes of standard requests, while a canary runs.",
        labels=["revision", "event"],
    )
    ttft = HistogramMetricFamily(
        _PREFIX + "revision_ttft_seconds", "As ttft_seconds, while a canary runs.", labels=["revision"]
    )
    for revision, counts in counters.by_revision.items():
        for event in ("answer", "failure", "resume"):
            events.add_metric([revision, event], getattr(counts, f"{event}_count"))
        ttft.add_metric([revision], _list_ttft_buckets(counts.ttft_counts), counts.ttft_sum_s)
    yield from (events, ttft)


def collect_router_metrics(
    counters: Counters, reports: Mapping[int, WorkerReport], flags: Mapping[str, tuple[str, bool]]
) -> Iterator[Metric]:
    for name, description in _TOTALS.items():
        yield CounterMetricFamily(_PREFIX + name, description, value=counters.totals[name])
    yield CounterMetricFamily(
        _PREFIX + "failed",
        "Admitted standard requests that ended with an error, unless the client caused it.",
        value=sum(count for code, count in counters.failures.items() if code not in CLIENT_CAUSES),
    )
    errors = CounterMetricFamily(_PREFIX + "errors", "Error responses and error events.", labels=["code"])
    for code, count in counters.errors.items():
        errors.add_metric([code], count)
    yield errors
    yield HistogramMetricFamily(
        _PREFIX + "ttft_seconds",
        "Time from admission to the first token of a stream.",
        buckets=_list_ttft_buckets(counters.ttft_counts),
        sum_value=counters.ttft_sum_s,
    )
    yield from _collect_revision_metrics(counters)
    for name, (field, description) in _WORKER_GAUGES.items():
        gauge = GaugeMetricFamily(_PREFIX + name, description, labels=["worker"])
        for index, report in reports.items():
            gauge.add_metric([str(index)], getattr(report, field))
        yield gauge
    cpu = CounterMetricFamily(_PREFIX + "worker_cpu_seconds", "CPU time of the worker.", labels=["worker"])
    for index, report in reports.items():
        cpu.add_metric([str(index)], report.cpu_s)
    yield cpu
    for name, (description, value) in flags.items():
        yield GaugeMetricFamily(_PREFIX + name, description, value=value)
