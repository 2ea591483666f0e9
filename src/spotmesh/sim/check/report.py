"""report.json. Times count from time 0. A figure is null if the run has no data for it."""

from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import islice
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

PROMISES = (
    "one_completion",
    "explicit_error",
    "fast_refusal",
    "smooth_streams",
    "replica_floor",
    "no_untracked",
    "no_double_launch",
    "residency",
    "no_internal_error",
)
MAX_EXAMPLES = 5
MILLION = 1e6


class Violation(msgspec.Struct):
    promise: str
    clause: str
    count: int
    examples: list[str]


class Violations:
    """Collects violations by clause, with the first few examples of each."""

    def __init__(self) -> None:
        self._by_clause: dict[tuple[str, str], Violation] = {}
        self.excused_counts: Counter[str] = Counter()

    def apply_exemptions(
        self, name: str, mask: NDArray[np.bool_], exemptions: Mapping[str, NDArray[np.bool_]]
    ) -> NDArray[np.bool_]:
        """Return the attempts of mask that no exemption excuses. Count each other one for its first."""
        for exemption, is_excused in exemptions.items():
            if count := int(np.count_nonzero(mask & is_excused)):
                self.excused_counts[f"{name}: {exemption}"] += count
            mask = mask & ~is_excused
        return mask

    def add(self, promise: str, clause: str, examples: Iterable[str], count: int = 1) -> None:
        assert promise in PROMISES
        if count:
            violation = self._by_clause.setdefault((promise, clause), Violation(promise, clause, 0, []))
            violation.count += count
            violation.examples += islice(examples, MAX_EXAMPLES - len(violation.examples))

    def to_list(self) -> list[Violation]:
        return list(self._by_clause.values())


class Distribution(msgspec.Struct):
    count: int
    p50: float | None = None
    p90: float | None = None
    p99: float | None = None
    p999: float | None = None
    max: float | None = None


def summarize_values(values: ArrayLike) -> Distribution:
    array = np.asarray(values)
    if not array.size:
        return Distribution(0)
    quantiles = np.quantile(array, [0.5, 0.9, 0.99, 0.999, 1.0], method="inverted_cdf")
    return Distribution(array.size, *(round(float(value), 5) for value in quantiles))


def compute_ratio(numerator: float, denominator: float, scale: float = 1.0) -> float | None:
    return float(numerator / denominator * scale) if denominator else None


class GroupFigures(msgspec.Struct):
    """Of some of the scored requests."""

    requests: int
    bad_requests: int
    bad_by_cause: dict[str, int]
    ttft_p99_s: float | None


class Window(GroupFigures):
    """Of the standard requests that were first due in [start_s, end_s)."""

    start_s: float
    end_s: float
    cumulative_bad_per_million: float | None
    """From score_from_s to end_s."""
    refused_with_room: int
    offered_replicas: float
    usable_replicas: float
    reported_cached_token_share: float | None


class RouterFigures(msgspec.Struct):
    """Of the attempts that were sent to one router. An outlier points to that router's machine."""

    attempts: int
    refusals: int
    long_gap_share: float | None


class LostRouter(msgspec.Struct):
    """A router that was killed, paused or lost with its region."""

    name: str
    at_s: float
    bad_requests: int
    """That had an attempt at it meanwhile."""
    arrivals_s: float | None
    """bad_requests, in seconds of its arrivals just before the fault."""


class PhaseFigures(msgspec.Struct):
    typical_s: float
    """The median."""
    slowest_first_token_s: float
    """The mean of the 1% of requests with the latest first token."""
    slowest_end_s: float
    """The mean of the 1% whose end was furthest behind the rated speed."""


class RoleFigures(msgspec.Struct):
    """A share is of the lifetime of the role's processes, without supervisors."""

    process_count: float
    cores: float
    computing_share: float
    kernel_share: float
    """Mostly sending and receiving."""
    run_queue_share: float
    """Waiting for a CPU."""
    idle_share: float
    """Waiting for input or a timer, or stopped."""
    busiest_cpu_share: float
    stalled_s: float
    """Of routers and generators: the time in which their event loops ran 20 ms late or more."""
    stalled_cpu_share: float | None
    """Near 1, their own work caused those stalls. Near 0, they did not run."""


class HostFigures(msgspec.Struct):
    """A share is of the time of all its CPUs, and includes other programs."""

    busy_share: float
    disk_wait_share: float
    steal_s: float
    steal_share: float
    peak_steal_share: float
    """Between two samples, which are 5 s apart."""
    peak_packets_per_s: int
    """To and from other hosts."""
    delays: dict[str, int]
    """By cause, those of Report.delays that its processes caused. A link counts at its replica."""


class ResourceTrend(msgspec.Struct):
    """The largest value among a role's processes, in the run's second and last quarters, and overall."""

    second_quarter: int
    last_quarter: int
    peak: int


class Report(msgspec.Struct, kw_only=True):
    valid: bool
    invalid_reasons: list[str]
    promises: dict[str, bool]
    violations: list[Violation]
    excused_attempts: dict[str, int] = {}
    """By rule and exemption: the attempts that would otherwise have broken the rule."""
    scenario: str
    seed: int
    fleet_scale: float
    stream_scale: float
    policy: str
    store: str
    duration_s: float
    score_from_s: float = 0.0

    requests: int
    """Scored requests: those due from score_from_s, but for flex and those whose client was to hang up."""
    bad_requests: int
    bad_per_million: float | None
    bad_by_cause: dict[str, int]
    bad_tokens_per_million: float | None
    busiest_tenant_bad_per_million: float | None
    other_tenants_bad_per_million: float | None
    bad_without_regenerated_calls_per_million: float | None
    """Leaves out the cause `regenerated_call`: right and complete, but with a late end."""
    regenerated_calls: int
    """Attempts that were resumed after an engine had begun their tool call, late or not."""
    unavoidable_late_calls: int = 0
    """Scored requests whose call could neither end before its replica's death nor start again in time."""
    failed_streams: dict[str, int] = {}
    """Attempts that had content and then failed, by cause, in the whole run."""
    settled_bad_requests: int = 0
    """Bad requests that were due over 10 s after an event's start, with a deadline before the next event."""
    lost_routers: list[LostRouter] = []
    reconnected_attempts: int = 0
    reconnected_without_fault: int = 0
    """No injected fault explains why the client left its router."""
    reconnect_gap_s: Distribution = msgspec.field(default_factory=lambda: Distribution(0))
    """The longest gap of each stream that completed after a reconnect."""
    incomplete_requests: int
    """Scored requests that had no complete response after all their retries."""
    refused_with_room_per_million: float | None
    capacity_shortfall_per_million: float | None
    """The integral of offered load above usable capacity, over the integral of offered load."""
    kinds: dict[str, GroupFigures]
    flex: GroupFigures | None
    unscored_requests: int
    attempts_by_outcome: dict[str, int]
    wrong_usage_responses: int
    work_amplification: float | None
    generated_tokens: int
    received_tokens: int
    cached_token_share: float | None
    """Of all prompt tokens that engines took, those of resumes and of cache warming included."""
    reported_cached_token_share: float | None
    """By the usage of complete responses."""

    ttft_p99_s: float | None
    ttft_s: Distribution
    refusal_s: Distribution
    """Of refusals that no fault affected, less the round trip."""
    token_gap_s: Distribution
    """The longest gap of each stream that no fault affected."""
    long_gap_share: float
    """The share of those streams with a gap over 250 ms."""
    resume_gap_s: dict[str, Distribution]
    """The longest gap of each resumed stream, by what happened to its replica."""
    resume_delay_s: dict[str, Distribution]
    """From the fault until another engine took the stream. Unlike a gap, it shows inside a tool call too."""
    fault_affected_attempts: int
    routers: dict[str, RouterFigures] = {}
    schedule_lag_s: Distribution

    bill: float
    on_demand_bill: float
    overflow_bill: float = 0.0
    relative_cost: float | None
    served_cost: float | None
    launches: int
    failed_boots: int
    """Machines that ran for longer than a load and were never ready."""
    reclaims: int
    engine_crashes: int
    engine_health_failures: int
    max_prefill_wait_s: float
    """The longest wait in an engine, for the prefill queue or for KV memory."""
    resident_prompts: int = 0
    """Engines got this many prompts of clients with a residency limit."""
    kv_waits: int = 0
    """Requests that waited in an engine for KV memory."""
    survivor_terminations: int
    """Ready replicas that were terminated though no reclaim or fault had affected them: scale-in included."""
    min_ready_replicas: int
    floor_missed_s: int
    """Excused seconds included."""
    is_settling_observed: bool
    """Whether the run lasted 60 s beyond its last fault, which no_untracked's second clause needs."""
    shortage_s: int
    """Seconds in which offered streams exceeded the ready replicas' rated streams."""
    shortage_good_utilization: float | None
    shortage_utilization_with_hang_ups: float | None
    stockout_launch_calls_per_minute: int
    """The most for one offering in any minute, from a minute after its first refusal."""
    replacement_launch_s: Distribution
    """From the nth notice of a wave to the nth launch since the wave began, or 0 if that came first."""

    launch_to_ready_s: Distribution
    """Of the machines that were launched after time 0 and became ready."""
    router_cpu_s: float
    generator_cpu_s: float
    busiest_generator_cpu_share: float
    """Near 1, the generator reads late, which adds to every latency and gap that it records."""
    resources: dict[str, dict[str, ResourceTrend]]
    delays: dict[str, dict[str, int]] = {}
    """The long gaps, late first tokens, late ends and late refusals of the whole run, each by cause."""
    phases: dict[str, PhaseFigures] = {}
    roles: dict[str, RoleFigures] = {}
    hosts: dict[str, HostFigures] = {}
    windows: list[Window]

    @property
    def passed(self) -> bool:
        return self.valid and all(self.promises.values())


ReportFields = dict[str, Any]
"""Some of Report's fields, from the module that computes them."""
