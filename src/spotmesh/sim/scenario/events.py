"""The faults that a scenario schedules."""

from typing import Annotated, Literal, cast, get_args

import msgspec

from spotmesh.config.base import Name, NonNegativeFloat

Share = Annotated[float, msgspec.Meta(ge=0, le=1)]
Targets = Annotated[list[str], msgspec.Meta(min_length=1)]
"""Regions, zones (REGION/ZONE), clouds, geographies, or `all`."""
Role = Literal["controller", "router", "replica", "store", "ledger", "ledger_store"]
PeerRole = Role | Literal["market"]
PEER_ROLES = (*get_args(Role), "market")
Count = Annotated[int, msgspec.Meta(gt=0, le=10**12)] | Literal["all"]
WorkerCount = Annotated[int, msgspec.Meta(gt=0, le=10**12)] | None
"""How many of each router's workers an event applies to. None: all."""


class BaseEvent(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="type"):
    at_s: NonNegativeFloat
    for_s: NonNegativeFloat

    @property
    def type(self) -> str:
        return str(self.__struct_config__.tag)

    @property
    def end_s(self) -> float:
        return self.at_s + self.for_s


class ReclaimEvent(BaseEvent, frozen=True, kw_only=True, tag="reclaim"):
    targets: Targets
    fraction: Share
    over_s: NonNegativeFloat
    notice_s: NonNegativeFloat | None = None
    """Overrides the region's notice_s. With 0, machines are killed without a notice."""


class StockoutEvent(BaseEvent, frozen=True, kw_only=True, tag="stockout"):
    targets: Targets
    on_demand: bool = False


class ApiOutageEvent(BaseEvent, frozen=True, kw_only=True, tag="api_outage"):
    targets: Targets
    mode: Literal["error", "lost_reply"]


class SlowReplicasEvent(BaseEvent, frozen=True, kw_only=True, tag="slow_replicas"):
    targets: Targets
    fraction: Share
    speed: NonNegativeFloat


class BootFailureEvent(BaseEvent, frozen=True, kw_only=True, tag="boot_failure"):
    targets: Targets


class ThrottleEvent(BaseEvent, frozen=True, kw_only=True, tag="throttle"):
    role: Literal["router"]
    count: Count
    cpu_share: Annotated[float, msgspec.Meta(ge=1e-3, le=1)]
    workers: WorkerCount = None


class KillEvent(BaseEvent, frozen=True, kw_only=True, tag="kill"):
    role: Role
    count: Count
    disk: Literal["keep", "empty", "old"] = "keep"


class PauseEvent(BaseEvent, frozen=True, kw_only=True, tag="pause"):
    role: Role
    count: Count
    workers: WorkerCount = None

    def __post_init__(self) -> None:
        if self.workers is not None and self.role != "router":
            raise ValueError(f"`workers` requires role `router`, not `{self.role}`")


class PartitionEvent(BaseEvent, frozen=True, kw_only=True, tag="partition"):
    targets: Targets | None = None
    role: Role | None = None
    count: Count | None = None
    peer: Name | None = msgspec.field(default=None, name="from")
    """One of PEER_ROLES, or a geography."""
    one_way: bool = False

    def __post_init__(self) -> None:
        is_by_role = self.targets is None
        if (self.role is not None) != is_by_role or (self.count is not None) != is_by_role:
            raise ValueError("a partition takes either `targets`, or `role` and `count`")

    @property
    def from_role(self) -> PeerRole | None:
        return cast(PeerRole, self.peer) if self.peer in PEER_ROLES else None

    @property
    def from_geography(self) -> str | None:
        return None if self.from_role else self.peer


class RegionOutageEvent(BaseEvent, frozen=True, kw_only=True, tag="region_outage"):
    targets: Targets
    """They must add up to whole regions."""


Event = (
    ReclaimEvent
    | StockoutEvent
    | ApiOutageEvent
    | SlowReplicasEvent
    | BootFailureEvent
    | ThrottleEvent
    | KillEvent
    | PauseEvent
    | PartitionEvent
    | RegionOutageEvent
)
