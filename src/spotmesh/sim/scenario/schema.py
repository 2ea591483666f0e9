"""A scenario after `extends`, the clouds' defaults and the scaling flags have been applied."""

import bisect
import math
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from spotmesh.config.base import Name, NonNegativeFloat, PositiveFloat
from spotmesh.config.document import convert_document, read_document
from spotmesh.config.machines import DEFAULT_MACHINE_TYPE
from spotmesh.sim.scenario.events import Event, Share

MAX_DURATION_S = 366 * 86400

# The bounds keep every product and quotient of a scenario's figures finite.
NonNegativeCount = Annotated[int, msgspec.Meta(ge=0, le=10**12)]
PositiveCount = Annotated[int, msgspec.Meta(gt=0, le=10**12)]
TokenRate = Annotated[float, msgspec.Meta(ge=1e-9, le=1e15)]
Curve = Annotated[list[tuple[NonNegativeFloat, NonNegativeFloat]], msgspec.Meta(min_length=1)]
"""[time_s, value] points joined by straight lines, and constant before the first and after the last."""
PriceSteps = list[tuple[NonNegativeFloat, PositiveFloat]]
"""[time_s, price] pairs. Each price applies from its time."""
RequestKind = Literal["text", "stop", "tools", "reasoning"]


class Spec(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class ScheduleSpec(Spec, frozen=True, kw_only=True):
    """Demand that the operator has announced."""

    at_s: NonNegativeFloat
    for_s: PositiveFloat
    replicas: NonNegativeFloat


class ServiceSpec(Spec, frozen=True, kw_only=True):
    ttft_target_s: PositiveFloat
    min_ready_replicas: NonNegativeCount
    min_regions: PositiveCount
    max_replicas: PositiveCount
    initial_replicas: Annotated[float, msgspec.Meta(ge=0, le=1e12)] | None = None
    """The operator's estimate of demand. None: the load at time 0."""
    max_hourly_cost: PositiveFloat | None = None
    schedule: list[ScheduleSpec] = []


class ReplicaSpec(Spec, frozen=True, kw_only=True):
    load_time_s: PositiveFloat
    load_time_jitter: Share = 0.0
    """Load times are uniform within this share of load_time_s, either way."""
    load_failure_rate: Share = 0.0
    rated_streams: PositiveCount
    tokens_per_s: TokenRate
    first_token_s: NonNegativeFloat
    prefill_tokens_per_s: TokenRate
    cache_tokens: NonNegativeCount = 0
    """The size of the engine's prefix cache."""
    kv_tokens: PositiveCount | None = None
    """The memory for the prompts and outputs of running streams. None: unlimited."""


class MachineTypeSpec(Spec, frozen=True, kw_only=True):
    capacity: Annotated[float, msgspec.Meta(ge=1e-3, le=1e3)]
    """Multiplies the replica's streams, prefill rate and memory, and the prices that a region omits."""
    tokens_per_s: TokenRate | None = None


class OverflowSpec(Spec, frozen=True, kw_only=True):
    """A hosted endpoint of the same model."""

    max_streams: PositiveCount
    price_ratio: PositiveFloat
    """A stream's price over its share of an on-demand replica."""
    geography: Name | None = None
    """None: that of the first region."""


class CloudSpec(Spec, frozen=True, kw_only=True):
    notice_s: NonNegativeFloat
    reclaim_spread_s: NonNegativeFloat
    spot_price: PositiveFloat
    on_demand_price: PositiveFloat
    on_demand_capacity: NonNegativeCount
    api_calls_per_s: PositiveFloat
    api_burst: PositiveCount
    list_delay_s: NonNegativeFloat = 0.0
    lost_reply_rate: Share = 0.0
    refusal_delay_s: NonNegativeFloat | None = None
    """A launch that finds no capacity is accepted, and refused this much later. None: the call is refused."""
    stops_machines: bool = False
    """A refused, reclaimed or powered-off machine exists until the API deletes it."""
    lists_terminated_machines: bool = True


class PoolSpec(Spec, frozen=True, kw_only=True):
    spot_capacity: NonNegativeCount
    trace: str | None = None
    trace_offset_s: NonNegativeFloat = 0.0


class ZoneSpec(PoolSpec, frozen=True, kw_only=True):
    """Its own keys describe the default type."""

    machine_types: dict[Name, PoolSpec] = {}

    def get_pools(self) -> dict[str, PoolSpec]:
        return {DEFAULT_MACHINE_TYPE: self, **self.machine_types}


class PriceSpec(Spec, frozen=True, kw_only=True):
    """Of one type in one region. None: the default type's price at time 0, times the type's capacity."""

    spot_price: PositiveFloat | None = None
    on_demand_price: PositiveFloat | None = None
    spot_price_changes: PriceSteps = []


class RegionSpec(CloudSpec, frozen=True, kw_only=True):
    """Has every key of its cloud, overridden or not."""

    cloud: Name
    geography: Name
    zones: dict[Name, ZoneSpec]
    spot_price_changes: PriceSteps = []
    machine_types: dict[Name, PriceSpec] = {}
    reserved_capacity: NonNegativeCount = 0
    """Machines of the default type, billed at spot_price for the whole run."""

    def list_machine_types(self) -> list[str]:
        """Return the types that the region or one of its zones names, the default type first."""
        names = [name for zone in self.zones.values() for name in zone.get_pools()]
        return list(dict.fromkeys([*names, *self.machine_types]))


class TrafficSpec(Spec, frozen=True, kw_only=True):
    requests_per_s: Curve
    flex_requests_per_s: Curve = msgspec.field(default_factory=lambda: [(0.0, 0.0)])
    rate_noise: Share = 0.0
    origins: dict[Name, NonNegativeFloat | Curve]
    kinds: dict[RequestKind, NonNegativeFloat] = msgspec.field(default_factory=lambda: {"text": 1.0})
    lengths: str | None = None
    conversations: str | None = None
    """Replaces lengths."""
    prompt_scale: Annotated[float, msgspec.Meta(ge=1e-6, le=1e3)] = 1.0
    mean_output_tokens: Annotated[float, msgspec.Meta(ge=1, le=1e6)] | None = None
    """None keeps the answers' own lengths."""
    max_output_tokens: PositiveCount | None = None
    """Clips the answers' lengths. The shorter answers grow, so that the mean stays."""
    answer_limit: PositiveCount | None = None
    """Every request's max_tokens. None: max_tokens is the answer's length, which reveals it to routers."""
    tenant_count: Annotated[int, msgspec.Meta(gt=0, le=10_000_000)] = 1
    tenant_zipf_exponent: NonNegativeFloat = 0.0
    balancing: Literal["static", "weighted"] = "static"
    max_retries: NonNegativeCount = 0
    blind_retry_share: Share = 0.0
    duplicate_share: Share = 0.0
    disconnect_share: Share = 0.0
    slow_reader_share: Share = 0.0
    resuming_share: Share = 0.0
    residency: dict[Name, Share] = {}
    """By origin, the share of its clients whose API key is limited to it."""

    def __post_init__(self) -> None:
        curves = {f"origins.{name}": curve for name, curve in self.get_origin_curves().items()}
        rates = {"requests_per_s": self.requests_per_s, "flex_requests_per_s": self.flex_requests_per_s}
        for name, curve in (rates | curves).items():
            for (previous_s, _), (time_s, _) in pairwise(curve):
                if time_s < previous_s:
                    raise ValueError(f"{name} has time {time_s:g} after time {previous_s:g}")
        for time_s in {0.0, *(time_s for curve in curves.values() for time_s, _ in curve)}:
            if not any(interpolate_curve(curve, time_s) for curve in curves.values()):
                raise ValueError(f"origins has no positive weight at time {time_s:g}")
        if unknown_names := self.residency.keys() - self.origins.keys():
            raise ValueError(f"residency names {sorted(unknown_names)}, which origins lacks")
        if not any(self.kinds.values()):
            raise ValueError("kinds has no positive weight")

    @property
    def requests_file(self) -> str | None:
        return self.conversations or self.lengths

    def get_origin_curves(self) -> dict[str, Curve]:
        return {
            geography: weight if isinstance(weight, list) else [(0.0, weight)]
            for geography, weight in self.origins.items()
        }

    def get_request_rate(self, time_s: float) -> float:
        """Return requests per second, without the noise."""
        return interpolate_curve(self.requests_per_s, time_s)

    def get_total_rate(self, time_s: float) -> float:
        """Return standard and flex requests per second, without the noise."""
        return self.get_request_rate(time_s) + interpolate_curve(self.flex_requests_per_s, time_s)

    def list_breakpoints_s(self, duration_s: float) -> set[float]:
        """Return the times within the run at which a curve bends or is about to step, and its ends."""
        curves = [self.requests_per_s, self.flex_requests_per_s, *self.get_origin_curves().values()]
        times_s = {min(time_s, duration_s) for curve in curves for time_s, _ in curve}
        return {0.0, duration_s, *times_s, *(math.nextafter(time_s, 0) for time_s in times_s)}

    def get_origin_shares(self, time_s: float) -> dict[str, float]:
        """Return each geography's share of the requests. The shares sum to 1."""
        weights = {name: interpolate_curve(curve, time_s) for name, curve in self.get_origin_curves().items()}
        total_weight = sum(weights.values())
        return {name: weight / total_weight for name, weight in weights.items()}

    def get_resident_shares(self, time_s: float) -> dict[str, float]:
        """Return the share of all requests that is limited to each geography."""
        return {name: share * self.get_origin_shares(time_s)[name] for name, share in self.residency.items()}


class Scenario(Spec, frozen=True, kw_only=True):
    name: Annotated[str, msgspec.Meta(min_length=1)]
    seed: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] = 0
    duration_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_DURATION_S)]
    score_from_s: NonNegativeFloat = 0.0
    """Earlier requests and the bill until then count in the promises, but not in the scores."""
    service: ServiceSpec
    replica: ReplicaSpec
    machine_types: dict[Name, MachineTypeSpec] = {}
    overflow: OverflowSpec | None = None
    clouds: dict[Name, CloudSpec]
    regions: dict[Name, RegionSpec]
    round_trip_ms: dict[Name, dict[Name, NonNegativeFloat]] = {}
    traffic: TrafficSpec
    events: list[Event] = []
    """Ordered by at_s, and by position in the file where at_s is equal."""
    fleet_scale: PositiveFloat = 1.0
    """The flag that was applied. Not a key of scenario files."""
    stream_scale: PositiveFloat = 1.0
    """The flag that was applied. Not a key of scenario files."""

    def __post_init__(self) -> None:
        if self.score_from_s >= self.duration_s:
            raise ValueError(
                f"score_from_s is {self.score_from_s:g}; expected less than duration_s, {self.duration_s:g}"
            )

    @property
    def geographies(self) -> list[str]:
        return sorted({region.geography for region in self.regions.values()})

    @property
    def overflow_geography(self) -> str | None:
        """None without an overflow endpoint."""
        if self.overflow is None:
            return None
        return self.overflow.geography or next(iter(self.regions.values())).geography

    @property
    def min_tokens_per_s(self) -> float:
        """Deadlines follow the slowest machine type, because a client cannot choose its replica."""
        speeds = [item.tokens_per_s for item in self.machine_types.values() if item.tokens_per_s]
        return min([self.replica.tokens_per_s, *speeds])

    @property
    def mean_on_demand_price(self) -> float:
        """Per replica-hour, over regions."""
        return sum(region.on_demand_price for region in self.regions.values()) / len(self.regions)


def interpolate_curve(curve: Curve, time_s: float) -> float:
    """Two points with the same time make a step; the later one applies from that time."""
    index = bisect.bisect_right(curve, time_s, key=lambda point: point[0])
    if index == 0:
        return curve[0][1]
    if index == len(curve):
        return curve[-1][1]
    (start_s, start_value), (end_s, end_value) = curve[index - 1], curve[index]
    return start_value + (end_value - start_value) * (time_s - start_s) / (end_s - start_s)


def write_scenario(scenario: Scenario, path: str | Path) -> None:
    """Write a loaded scenario as JSON, for read_scenario() in other processes."""
    Path(path).write_bytes(msgspec.json.format(msgspec.json.encode(scenario)))


def read_scenario(path: str | Path) -> Scenario:
    """Read the output of write_scenario(). It is not scaled again, and its traces are not opened."""
    return convert_document(read_document(Path(path)), Scenario, path)
