"""What a policy sees and what it returns. The live controller and the offline simulator share these."""

import math
from collections.abc import Mapping, Sequence, Set
from typing import Literal, Protocol

import msgspec

from spotmesh.policy.precedence import Guarantee
from spotmesh.protocol.slots import Offering


class Replica(msgspec.Struct, gc=False):
    """A slot that is neither draining nor terminating."""

    slot_id: str
    offering: Offering
    state: Literal["launching", "loading", "ready"]
    created_at: float
    notice_deadline: float | None = None
    needs_replacement: bool = False
    """In a cordoned region, on an old revision or unhealthy: start a successor, then retire this one."""
    capacity: float = 1.0
    """The share of its offering's rated load that it can serve: size_share, less what a slow engine lacks."""
    is_reclaim_likely: bool = False
    """With needs_replacement: its successor starts at once, however many others are loading."""
    size_share: float = 1.0
    """Below 1 if its own rated figures are lower than those that the configuration now has for offering."""
    price_share: float = 1.0
    """Of the price of offering. Below 1 if that stands in for a smaller type that has been removed."""


class Demand(msgspec.Struct, frozen=True):
    """What routers were offered over the last few seconds: refusals included, retries counted once."""

    stream_count: float
    prompt_tokens_per_s: float
    geography_shares: Mapping[str, float]
    cached_token_share: float = 0.0
    """The share of prompt_tokens_per_s that engines find in their prefix caches when those are warm."""
    stream_duration_s: float = 1.0
    """stream_count over the request rate. It is positive, and only its changes matter to a policy."""
    relative_error: float = 0.0
    """The standard error that sampling adds to both figures, as a share of them."""
    cold_token_share: float = 0.0
    """The part of cached_token_share that engines still prefill, because its conversations are new."""
    resident_shares: Mapping[str, float] = {}
    """By comma-separated geographies, the share of the needed replicas whose keys are limited to them."""


class MarketEvent(msgspec.Struct, frozen=True):
    time: float
    offering: Offering
    kind: Literal["launched", "refused", "preempted"]
    """`preempted` is reported once per machine: at its notice, or at its loss if there was none."""
    has_notice: bool = True


class Overflow(msgspec.Struct, frozen=True):
    """A hosted endpoint to which routers can send, right now, the requests that they would refuse."""

    stream_count: float
    """What it accepts at once, over all routers."""
    price_ratio: float
    """A stream's price over its share of an on-demand replica."""


class Snapshot(msgspec.Struct, frozen=True):
    """The offerings of `replicas` and `events` are among the configuration's."""

    now: float
    replicas: Sequence[Replica]
    demand: Demand | None
    """None while routers have not measured it."""
    events: Sequence[MarketEvent]
    """Since the previous call of plan()."""
    unavailable_offerings: Set[Offering]
    """In backoff, cordoned, or in a region whose API is unreachable."""
    launch_limit: int
    """How many more machines max_replicas allows; 0 while launches are paused."""
    is_paused: bool = False
    """An operator has paused launches, so no replica can get a successor."""
    cordoned_regions: Sequence[str] = ()
    prices: Mapping[Offering, float] = {}
    """Per machine-hour, as providers report them. An absent offering keeps its last price."""
    overflow: Overflow | None = None
    """None unless every router can use the endpoint, because headroom shrinks by its stream_count."""
    early_stream_count: float = 0.0
    """While demand is None, a rough estimate of its stream_count."""
    wall_time: float | None = None
    """The system clock, for schedules, if it may differ from `now`, which never steps."""
    full_reservations: Set[Offering] = frozenset()
    """Every machine in them has a slot, and none is about to be freed."""
    failing_reservations: Set[Offering] = frozenset()
    """Their last launch was refused or did not boot, so the machines that seem free may be broken."""


class Launch(msgspec.Struct, frozen=True):
    offering: Offering
    count: int
    reason: str


class Retire(msgspec.Struct, frozen=True):
    """Drain the replica, then terminate it."""

    slot_id: str
    reason: str
    guarantee: Guarantee = Guarantee.TARGET


class Plan(msgspec.Struct, frozen=True):
    launches: list[Launch]
    retirements: list[Retire]
    needed_replicas: float
    """Forecast demand, in replicas of the default type at rated load."""
    target_replicas: int
    """The machines, at the fleet's mean capacity, for the demand and its headroom, or for the floor."""
    scheduled_replicas: float = 0.0
    """The fleet is sized for the larger of this and needed_replicas."""
    unaffordable_replicas: float = 0.0
    """The capacity, in the unit of needed_replicas, that max_hourly_cost withholds from the target."""
    mean_units: float = 1.0
    """The capacity of the fleet's mean machine, in the unit of needed_replicas."""
    spare_budget: float = math.inf
    """What max_hourly_cost leaves for the overflow endpoint, in on-demand replicas of the default type."""
    target_units: float = math.inf
    """The capacity for the demand and its headroom, as far as max_replicas and max_hourly_cost allow."""
    claimed_slot_count: int = 0
    """The machines that the policy keeps or launches, and one more if it waits for a slot."""

    @property
    def needed_machines(self) -> float:
        return self.needed_replicas / self.mean_units


class Policy(Protocol):
    uses_spot: bool

    def plan(self, snapshot: Snapshot) -> Plan:
        """Decide without I/O. Calls may come at any interval from 50 ms to a minute."""

    def export_state(self) -> bytes:
        """Return what the policy has learned, for the next leader."""

    def restore_state(self, state: bytes) -> None: ...
