"""Messages on the links that agents and routers keep to every controller."""

from typing import Literal

import msgspec

from spotmesh.protocol.slots import Offering, SlotState

AgentState = Literal["loading", "ready", "draining"]

TTFT_BUCKETS_S = (0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1.0, 1.5, 2.5, 5.0, 10.0, 20.0, 60.0, 300.0)
ID_SAMPLE_PERIOD = 16
MAX_UNSAMPLED_BODY_EVENTS = 256
"""A report with more is sampled like the IDs. A small service has too few requests for a sample."""
HUNG_SPEED = 0.1
"""A replica whose speed is below this cannot generate, and does not count as ready."""
MIN_LINK_COUNT = 32
"""A router's worker dials further replicas until it has at least this many links."""
NO_REPLICA_REASON = "no ready replica is reachable"
"""The unready_reason of a router that would serve if it had a link."""


class MachineIdentity(msgspec.Struct, frozen=True):
    slot_id: str
    machine_id: str
    offering: Offering
    revision: str


class SettingsBackup(msgspec.Struct, frozen=True):
    """The operator settings, signed by a controller. An agent keeps the one with the highest version."""

    version: int
    value: bytes
    signature: bytes


class AgentReport(msgspec.Struct, frozen=True, tag=True):
    """Sent when the link opens, every second, and at once when state changes or a notice arrives."""

    identity: MachineIdentity
    address: str
    state: AgentState
    """`draining` follows a SlotDirective or SIGTERM. A replica under notice stays `ready`."""
    stream_count: int
    speed: float
    """Token progress over the rated figure: about 1 when healthy, whatever the load, and 0 when hung."""
    notice_remaining_s: float | None
    engine_error: str | None = None
    """Why the engine last exited or failed. None until then, and once it is ready again."""
    is_reclaim_likely: bool = False
    """The cloud expects to reclaim the machine, and has not yet sent a notice."""
    request_count: int | None = None
    """Open requests, as routers count them. stream_count counts each choice of a request."""
    rated_streams: int | None = None
    """In the agent's configuration, which differs from the controller's until a rollout follows a change."""
    settings_backup: SettingsBackup | None = None
    router_link_count: int | None = None
    """Open links from routers' workers."""
    uptime_s: float = 0.0
    """Since the agent's start."""
    slot_credential: str = ""
    tokens_per_s: float | None = None
    prefill_tokens_per_s: float | None = None
    """Both as rated_streams."""
    unresumable_endpoints: list[str] = []
    """Those on which the engine can neither continue nor replay an ordinary sampled stream."""
    certificate_expires_at: float | None = None
    """The first expiry in the agent's certificate_file and ca_file."""


class RevisionCounts(msgspec.Struct):
    """What the replicas of one revision did with standard requests."""

    answer_count: int = 0
    failure_count: int = 0
    """Requests that ended with an error there, the engine's own 4xx errors included."""
    resume_count: int = 0
    """Streams that left a failed or slow replica. A resume hides that failure from the client."""
    ttft_counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(TTFT_BUCKETS_S) + 1))
    ttft_sum_s: float = 0.0

    def add(self, other: "RevisionCounts") -> None:
        self.answer_count += other.answer_count
        self.failure_count += other.failure_count
        self.resume_count += other.resume_count
        self.ttft_counts = [sum(pair) for pair in zip(self.ttft_counts, other.ttft_counts, strict=True)]
        self.ttft_sum_s += other.ttft_sum_s


class DemandReport(msgspec.Struct, frozen=True, tag=True):
    """What one router was offered in the last interval_s, about a second.

    Flex requests are counted only in the fields that name them, so they buy no machines.
    """

    router_name: str
    region: str
    interval_s: float
    open_stream_count: int
    attempt_count: int
    """Valid requests, admitted or refused, less those that a header marks as a retry without an ID."""
    admitted_count: int
    """Admitted requests, less those that the ledger then rejected as duplicates."""
    refused_count: int
    prompt_token_count: int
    """Summed over the attempts in attempt_count."""
    sampled_ids: list[int]
    """A 64-bit ID hash per attempt, for 1 in ID_SAMPLE_PERIOD IDs. All routers sample the same IDs."""
    ttft_counts: list[int]
    """First tokens per bucket of TTFT_BUCKETS_S (not cumulative), and a last bucket for slower ones."""
    engine_prompt_token_count: int = 0
    """Prompt tokens as engines counted them, for the answers that ended in the interval."""
    cached_prompt_token_count: int = 0
    """The part of engine_prompt_token_count that engines found in their caches."""
    flex_open_stream_count: int = 0
    flex_admitted_count: int = 0
    flex_refused_count: int = 0
    refusal_counts: dict[str, int] = {}
    """refused_count by error code."""
    failure_counts: dict[str, int] = {}
    """By error code, the admitted requests that ended with an error of the service, not of the client."""
    ready_replica_count: int | None = None
    """The router's estimate of the ready replicas, as in its GET /status."""
    unready_reason: str | None = None
    """Why the router can serve no request, as /readyz reports it. A ledger outage is not such a reason."""
    ledger_error: str | None = None
    """Why requests with an ID cannot complete: a shard is unreachable or cannot write."""
    instance_id: str = ""
    """Differs between the processes that share router_name while one replaces the other."""
    is_directory_current: bool = True
    """False while the router gets the slot records from neither the store nor a controller."""
    worker_error: str | None = None
    """Why a worker cannot start."""
    certificate_error: str | None = None
    """Why clients that verify the router cannot connect. Others still may, so the router stays ready."""
    warnings: list[str] = []
    """For status: faults that need not keep the router from serving."""
    anonymous_attempt_count: int = 0
    """The part of attempt_count without a request ID."""
    anonymous_refusal_count: int = 0
    body_events: list[int] = []
    """In order: a hash of the key and body per anonymous attempt, and its complement per refusal of one."""
    body_sample_period: int = 1
    """body_events has only the hashes that are multiples of this."""
    overflow_stream_count: int = 0
    """The part of open_stream_count that the overflow endpoint serves."""
    overflow_stream_limit: int = 0
    """What the overflow agents that this router reaches would take from all routers together."""
    controller_silences_s: dict[str, float] = {}
    """By name, for how long the router has received nothing from each controller that it has ever heard."""
    is_saturated: bool = False
    """The workers have more load than they can serve with smooth streams."""
    resident_stream_counts: dict[str, int] = {}
    """The part of open_stream_count whose keys have a residency limit, by its comma-separated geographies."""
    resident_refusal_counts: dict[str, int] = {}
    resident_prompt_token_counts: dict[str, int] = {}
    """Likewise, the parts of refused_count that found no replica, and of prompt_token_count."""
    residency_limits: list[str] = []
    """Those of all granted keys, with or without traffic."""
    revision_counts: dict[str, RevisionCounts] = {}
    """Only for requests that arrived while a canary ran."""


class SlotDirective(msgspec.Struct, frozen=True, tag=True):
    """Confirms that the agent's slot has an open record. Sent again whenever a field changes."""

    is_draining: bool
    settings_backup: SettingsBackup | None = None
    slot_state: SlotState | None = None
    """Sent only once it is `terminating`. If the machine still runs 45 s later, its agent ends it."""


ControllerInput = AgentReport | DemandReport
