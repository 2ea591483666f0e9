"""What a controller tells operators, and what operators may set. Served as JSON by GET /status."""

from typing import Literal

import msgspec

from spotmesh.config.base import Name
from spotmesh.protocol.canary import Canary, TrafficShare
from spotmesh.protocol.slots import Offering, SlotState

Health = Literal["healthy", "degraded"]
StatusSource = Literal["leader", "standby", "routers", "none"]
FigureGroup = Literal["replicas", "slots", "traffic"]
"""`replicas`: the ready ones and their capacity. `slots`: the counts of slot records, and the cost."""
LaunchMode = Literal["running", "paused", "teardown"]
DecisionAction = Literal[
    "launch", "refused", "preempted", "failed", "retire", "terminate", "adopt", "lead", "operator"
]


class OperatorSettings(msgspec.Struct, frozen=True):
    """Kept in the control store, so that they outlive any controller."""

    mode: LaunchMode = "running"
    """`paused` stops launches. `teardown` also drains and terminates every machine."""
    cordoned_regions: tuple[str, ...] = ()
    revision: str | None = None
    """The model revision of the last rollout. None selects the revision in the service configuration."""
    version: int = 0
    """Rises with each command, to at least its Unix time in microseconds, so it outlasts a lost store."""
    field_versions: dict[str, int] = {}
    """The version at which each field was last set. See protocol/settings.py."""
    canary: Canary | None = None
    withdrawn_revisions: tuple[str, ...] = ()
    """Former canaries, whose remaining replicas get no new request. Both have the version of `revision`."""


class SettingsChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The body of POST /settings."""

    mode: LaunchMode | None = None
    cordon_region: Name | None = None
    uncordon_region: Name | None = None
    revision: Name | None = None
    traffic_share: TrafficShare | None = None
    """Makes `revision` a canary."""


class Decision(msgspec.Struct, frozen=True):
    time: float
    action: DecisionAction
    reason: str
    offering: Offering | None = None
    count: int = 1
    """Repeats are merged. `time` is that of the first, and `reason` that of the last."""
    repeated_at: float | None = None


class RegionStatus(msgspec.Struct, frozen=True, kw_only=True):
    cloud: str
    geography: str
    replicas: dict[SlotState, int]
    """Open slot records by state."""
    ready_replicas: int
    """Replicas whose agents report to this controller now, and can generate."""
    hung_replicas: int = 0
    slow_replicas: int = 0
    silent_replicas: int = 0
    spot_replicas: int
    on_demand_replicas: int
    """Those in reservations included."""
    reserved_replicas: int = 0
    replicas_under_notice: int
    """Open slot records, in any state."""
    ready_replicas_under_notice: int = 0
    stream_count: int
    hourly_cost: float
    price_age_s: float | None = None
    """As in CostStatus."""
    is_cordoned: bool
    is_api_reachable: bool
    unavailable_offerings: list[Offering]
    """In backoff after a refused launch or a failed boot."""
    listed_machines: int | None
    """Running machines in the market's last listing. None if this controller has no complete one."""
    listed_at: float | None
    """When the request for that listing was sent."""


class RevisionTraffic(msgspec.Struct, frozen=True):
    answers_per_s: float = 0.0
    failures_per_s: float = 0.0
    resumes_per_s: float = 0.0
    ttft_p50_s: float | None = None
    ttft_p99_s: float | None = None


class TrafficStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Measured over the last 10 s. Flex requests are only in the fields that name them."""

    offered_streams: float | None = None
    """Refusals included, retries counted once. None until routers have measured it."""
    capacity_streams: int = 0
    """The ready replicas' rated streams, less what slow ones lack."""
    open_streams: int = 0
    requests_per_s: float = 0.0
    """For the service, retries are counted once. For a router, it equals attempts_per_s."""
    attempts_per_s: float = 0.0
    refusals_per_s: float = 0.0
    refused_share: float = 0.0
    """Of all attempts, retries included."""
    refusals_by_cause: dict[str, float] = {}
    """Per second by error code, the highest first."""
    failures_by_cause: dict[str, float] = {}
    """The same, for admitted requests that ended with an error of the service."""
    ttft_p50_s: float | None = None
    ttft_p99_s: float | None = None
    cache_hit_rate: float | None = None
    """The share of prompt tokens that engines found in their caches."""
    flex_open_streams: int = 0
    flex_attempts_per_s: float = 0.0
    flex_refusals_per_s: float = 0.0
    reporting_routers: int = 0
    by_revision: dict[str, RevisionTraffic] = {}
    """Only for requests that arrived while a canary ran."""


class RouterStatus(msgspec.Struct, frozen=True, kw_only=True):
    region: str
    state: Literal["ready", "unready", "silent"]
    is_stopped: bool = False
    """Whether the host of a silent router refuses connections to its admin_address."""
    unready_reason: str | None = None
    ledger_error: str | None = None
    warnings: list[str] = []
    traffic: TrafficStatus = TrafficStatus()


class SupplyStatus(msgspec.Struct, frozen=True):
    source: str
    """`spot`, `on-demand`, `reserved` or `overflow`."""
    machine_type: str
    machine_count: int
    """Billed machines, in any state."""
    ready_capacity: float
    """Of the ready ones, in replicas of the default type."""
    hourly_cost: float


class CostStatus(msgspec.Struct, frozen=True, kw_only=True):
    hourly_cost: float = 0.0
    on_demand_hourly_cost: float = 0.0
    """The needed replicas, without spares, at the mean on-demand price."""
    savings: float | None = None
    """1 - hourly_cost / on_demand_hourly_cost."""
    max_hourly_cost: float | None = None
    price_age_s: float | None = None
    """Of the oldest price from a provider. None while only configured prices are in use."""
    supplies: list[SupplyStatus] = []


class ResidentStatus(msgspec.Struct, frozen=True):
    offered_streams: float
    capacity_streams: int
    """Of the ready replicas in its geographies, which other keys use too."""


class ServiceStatus(msgspec.Struct, frozen=True, kw_only=True):
    """When source is `routers` or `none`, only `routers` and `traffic` are set from needed_replicas on."""

    time: float
    service: str
    source: StatusSource
    source_name: str | None = None
    health: Health
    reasons: list[str] = []
    """Why health is `degraded`."""
    warnings: list[str] = []
    """Faults despite which clients are served."""
    leader: str | None = None
    ready_replicas: int = 0
    ready_regions: int = 0
    reporting_agents: int = 0
    """The agents, in any state, that report to this controller."""
    established_agents: int = 0
    """Those of reporting_agents that have been up for long enough to have linked to every controller."""
    min_ready_replicas: int
    min_regions: int
    max_replicas: int
    needed_replicas: float | None = None
    scheduled_replicas: float = 0.0
    """The demand that schedules announce, now or within a load time."""
    target_replicas: int | None = None
    is_initial_fleet_ready: bool = False
    """Whether the fleet that the policy first requested has become ready. It stays True afterwards."""
    replicas: dict[SlotState, int] = {}
    regions: dict[str, RegionStatus] = {}
    routers: dict[str, RouterStatus] = {}
    traffic: TrafficStatus = TrafficStatus()
    residency: dict[str, ResidentStatus] = {}
    """By comma-separated geographies, the demand whose API keys are limited to them."""
    ttft_target_s: float | None = None
    cost: CostStatus = CostStatus()
    decisions: list[Decision] = []
    """Oldest first."""
    settings: OperatorSettings = OperatorSettings()
    revision: str | None = None
    """The model revision of new replicas."""
    replicas_by_revision: dict[str, int] = {}
    """Open slot records by model revision."""
    ready_replicas_by_revision: dict[str, int] = {}
    """Those in the state `ready`."""
    replicas_by_region: dict[str, int] = {}
    """Open slot records by region, including regions that the configuration no longer has."""
    overdue_terminations_by_revision: dict[str, int] = {}
    """Those of replicas_by_revision that have been `terminating`, or `draining` and silent, for over 45 s."""
    unconfigured_agents: dict[str, int] = {}
    """By a region that the configuration lacks, the agents that report from it without a slot record."""
    controller_urls: dict[str, str] = {}
    """Where each controller serves the dashboard."""
    has_unreported_requests: bool = False
    """Whether the replicas serve more requests than the reporting routers account for."""
    unknown_figures: list[FigureGroup] = []
    """These groups count only what the source reaches, so a 0 in them is no measurement."""
    silent_controllers: list[str] = []
    """The controllers that did not answer, if they might know more than this status shows."""
