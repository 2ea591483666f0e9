"""The measurements. A suite yields jobs, and a job returns its results by series name."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import fields, replace

from benchmarks.router.model import Case
from spotmesh.config.router import RouterConfig

REFERENCE_STREAM_COUNT = 1000
"""CPU time per token falls as load rises, so proxies are compared at one load as well as at their limits."""
MERGED_FLUSH_INTERVAL_S = 0.1
DEFAULT_FLUSH_INTERVAL_S = next(
    field.default for field in fields(RouterConfig) if field.name == "max_flush_interval_s"
)
UNLIMITED_EVENTS_PER_READ = 1000.0
SEARCH_STEP = 1.1
SEARCH_RESOLUTION = 1.05
MIN_STREAM_COUNT = 100
OVERLOAD_FACTOR = 3
SCALING_STREAMS_PER_WORKER = 1800
OVERLOAD_REFERENCE_STREAM_COUNT = 4000
MODERATE_STREAM_COUNT = 8000
BASELINE_STREAM_COUNT = 3125
USUAL_REPLICA_COUNT = 36
"""One worker's load and links in docs/scaling.md."""
STORM_COUNT = 3000
STORM_STREAM_COUNT = 2000

STEP_FROM_ZERO = {"preload_s": 0, "warmup_s": 0.2, "window_s": 25}
DISTURBANCES = {
    "undisturbed": {},
    "stall-80ms": {"stall_s": 0.08},
    "stall-300ms": {"stall_s": 0.3},
    "contention-1s": {"contention_s": 1.0},
}

SHAPES = {
    "short": {"request_rate": 1500, "uses_lengths_file": True, "cancelled_share": 0.5, "preload_s": 0},
    "500kb": {"request_rate": 250, "prompt_bytes": (500_000, 500_000), "token_count": 30},
    "non-streaming": {"request_rate": 500, "is_streaming": False},
    "keep-alive": {"request_rate": 2000, "token_count": 1},
    "connect": {"request_rate": 2000, "token_count": 1, "reconnects": True},
    "connect-tls": {"request_rate": 500, "token_count": 1, "reconnects": True, "has_client_tls": True},
}


class Job(NamedTuple):
    name: str
    case: Case
    run: Callable
    """Takes the case and a function that measures a case."""


def measure_once(case, measure):
    return {"": measure(case)}


def search_capacity(case, measure, reference_count=REFERENCE_STREAM_COUNT):
    """Return the results at the reference load and at the highest load that meets the target, within 5%."""
    reference = measure(case.with_streams(reference_count))
    stream_count = reference.stream_count / reference.utilization
    best, failed_count = None, None
    while stream_count >= MIN_STREAM_COUNT:
        result = measure(case.with_streams(stream_count))
        if result.meets_target(case):
            best = result
        else:
            failed_count = stream_count
        if best is None:
            stream_count /= SEARCH_STEP
        elif failed_count is None:
            stream_count *= SEARCH_STEP
        elif failed_count > best.stream_count * SEARCH_RESOLUTION:
            stream_count = (best.stream_count * failed_count) ** 0.5
        else:
            return {"/fixed": reference, "/limit": best}
    return {"/fixed": reference}


def measure_overload(case, measure):
    """Step from no load to OVERLOAD_FACTOR times the load that would use the whole core."""
    reference_count = (
        OVERLOAD_REFERENCE_STREAM_COUNT if case.flush_interval_s else 1.5 * REFERENCE_STREAM_COUNT
    )
    reference = measure(replace(case, has_fixed_interval=True).with_streams(reference_count))
    stream_count = OVERLOAD_FACTOR * reference.stream_count / reference.utilization
    step = replace(case, replica_count=USUAL_REPLICA_COUNT, **STEP_FROM_ZERO)
    return {"/reference": reference, "": measure(step.with_streams(stream_count))}


def list_equal_jobs(routers, peers):
    yield Job("floor/fixed", Case(proxy="floor").with_streams(REFERENCE_STREAM_COUNT), measure_once)
    for proxy in (*routers, *peers):
        yield Job(proxy, Case(proxy=proxy), search_capacity)


def list_saturated_jobs(routers, peers):
    for proxy in (*routers, *peers):
        case = Case(proxy=proxy, max_events_per_read=UNLIMITED_EVENTS_PER_READ)
        yield Job(proxy, case, partial(search_capacity, reference_count=2 * REFERENCE_STREAM_COUNT))


def list_merged_jobs(routers, peers):
    for proxy in (*routers, *peers):
        case = Case(
            proxy=proxy,
            flush_interval_s=MERGED_FLUSH_INTERVAL_S,
            max_events_per_read=UNLIMITED_EVENTS_PER_READ,
        )
        # The router merges only while it is busy, so the reference load must keep it busy.
        yield Job(proxy, case, partial(search_capacity, reference_count=3 * REFERENCE_STREAM_COUNT))


def list_tls_jobs(routers, peers):
    for proxy in (*routers, *{"haproxy"}.intersection(peers)):
        yield Job(proxy, Case(proxy=proxy, has_client_tls=True), search_capacity)
    for proxy in routers:
        yield Job(f"{proxy}-links", Case(proxy=proxy, has_internal_tls=True), search_capacity)


def list_shape_jobs(routers, peers):
    for name, options in SHAPES.items():
        for proxy in (*routers, *{"haproxy"}.intersection(peers)):
            yield Job(f"{name}/{proxy}", Case(proxy=proxy, replica_count=32, **options), measure_once)
    for proxy in routers:
        case = Case(proxy=proxy, request_rate=5000, replica_count=32, rated_streams=1, preload_s=0)
        yield Job(f"refusal/{proxy}", case, measure_once)


def list_peak_jobs(routers, _peers):
    """One worker's share of the full-scale load, at equal flush intervals."""
    for interval_s in (0.136, DEFAULT_FLUSH_INTERVAL_S):
        for proxy in routers:
            case = Case(proxy=proxy, flush_interval_s=interval_s, replica_count=USUAL_REPLICA_COUNT)
            case = replace(case, has_fixed_interval=True, has_internal_tls=True, window_s=10)
            yield Job(f"{interval_s}/{proxy}", case.with_streams(BASELINE_STREAM_COUNT), measure_once)


RATE_OPTIONS = "requests_per_minute=100000000 tokens_per_minute=100000000000"


def list_usage_jobs(routers, _peers):
    """With and without usage records and limits per minute. Answers of one token are their worst case.

    Separate runs differ by more than that cost, so one router also alternates between the two.
    """
    chat = Case(proxy=routers[0], flush_interval_s=DEFAULT_FLUSH_INTERVAL_S, has_fixed_interval=True)
    chat = replace(chat, replica_count=USUAL_REPLICA_COUNT).with_streams(BASELINE_STREAM_COUNT)
    one_token = Case(proxy=routers[0], replica_count=32, preload_s=0, **SHAPES["keep-alive"])
    for name, case in {"chat": chat, "one-token": one_token}.items():
        yield Job(f"{name}/off", case, measure_once)
        case = replace(case, has_usage_records=True, key_options=RATE_OPTIONS)
        yield Job(f"{name}/on", case, measure_once)
        yield Job(f"{name}/alternating", replace(case, alternates_accounting=True, window_s=60), measure_once)


def list_storm_jobs(routers, _peers):
    for proxy in routers:
        case = Case(proxy=proxy, flush_interval_s=DEFAULT_FLUSH_INTERVAL_S, has_client_tls=True, window_s=12)
        yield Job(
            proxy, replace(case, storm_count=STORM_COUNT).with_streams(STORM_STREAM_COUNT), measure_once
        )


def list_overload_jobs(routers, _peers):
    for proxy in routers:
        case = Case(proxy=proxy, flush_interval_s=DEFAULT_FLUSH_INTERVAL_S)
        yield Job(f"equal/{proxy}", Case(proxy=proxy), measure_overload)
        yield Job(f"default/{proxy}", case, measure_overload)
        step = replace(case, replica_count=USUAL_REPLICA_COUNT, **STEP_FROM_ZERO)
        moderate = replace(step, replica_count=2 * USUAL_REPLICA_COUNT).with_streams(MODERATE_STREAM_COUNT)
        yield Job(f"moderate/{proxy}", moderate, measure_once)
        for name, options in DISTURBANCES.items():
            baseline = replace(step, **options).with_streams(BASELINE_STREAM_COUNT)
            yield Job(f"{name}/{proxy}", baseline, measure_once)


def list_scaling_jobs(routers, _peers):
    for worker_count in (16, 8, 4, 2, 1):
        case = Case(proxy=routers[0], worker_count=worker_count)
        yield Job(
            f"{worker_count}", case.with_streams(worker_count * SCALING_STREAMS_PER_WORKER), measure_once
        )


SUITES = {
    "equal": list_equal_jobs,
    "saturated": list_saturated_jobs,
    "merged": list_merged_jobs,
    "tls": list_tls_jobs,
    "shapes": list_shape_jobs,
    "peak": list_peak_jobs,
    "usage": list_usage_jobs,
    "storm": list_storm_jobs,
    "overload": list_overload_jobs,
    "scaling": list_scaling_jobs,
}
