"""The rules of one region's market, with no I/O and no clock.

The live service and the offline simulator both drive this class. Every method takes the current time, which
must not decrease, and first applies what was scheduled up to it, so the cost follows the number of events
and not the simulated duration. Each purpose has its own random generator: capacity depends on the scenario
alone, whatever a policy launches.
"""

import heapq
import itertools
import math
import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Literal

from spotmesh.protocol.slots import CAPACITY_TYPES, Offering, get_capacity_source
from spotmesh.runtime.token_bucket import TokenBucket
from spotmesh.sim.market.types import (
    InvalidParameterError,
    MarketMachine,
    OutageError,
    RateLimitError,
    StockoutError,
    TerminationCause,
    TokenMismatchError,
    Transition,
)
from spotmesh.sim.market.zones import Pool, Zone, ZoneFault
from spotmesh.sim.scenario import Scenario, resolve_targets
from spotmesh.sim.scenario.events import (
    ApiOutageEvent,
    ReclaimEvent,
    RegionOutageEvent,
    StockoutEvent,
)
from spotmesh.sim.scenario.machine_types import (
    compute_charge,
    compute_reservation_charge,
    get_price,
    get_price_steps,
)
from spotmesh.sim.scenario.scaling import scale_count
from spotmesh.sim.scenario.traces import iterate_capacity_changes

OTHER_CALLS_PER_S = 20
TERMINATED_LISTING_S = 600.0
"""How long listings still show a terminated machine."""


class RegionMarket:
    def __init__(self, scenario: Scenario, region: str, machine_id_prefix: str | None = None) -> None:
        self.region = region
        self.spec = scenario.regions[region]
        self.machines: dict[str, MarketMachine] = {}
        """Every machine ever launched, by ID."""
        self.running_machines: dict[str, MarketMachine] = {}
        self._scenario = scenario
        self._machine_id_prefix = machine_id_prefix or region
        self._time_zero = math.inf
        self._zones: dict[str, Zone] = {}
        for name, zone in self.spec.zones.items():
            changes = {key: iterate_capacity_changes(pool) for key, pool in zone.get_pools().items()}
            self._zones[name] = Zone({key: Pool(next(item)[1], item) for key, item in changes.items()})
        self._price_steps = {
            (machine_type, capacity_type): get_price_steps(scenario, region, machine_type, capacity_type)
            for machine_type in self.spec.list_machine_types()
            for capacity_type in CAPACITY_TYPES
        }
        self._counts_by_source: Counter[str] = Counter()
        self._launch_bucket = TokenBucket(self.spec.api_calls_per_s, self.spec.api_burst)
        other_calls_per_s = OTHER_CALLS_PER_S * max(1.0, scenario.fleet_scale)
        self._other_bucket = TokenBucket(other_calls_per_s, other_calls_per_s)
        self._parameters_by_token: dict[str, tuple[Offering, Mapping[str, str]]] = {}
        self._machines_by_token: dict[str, MarketMachine] = {}
        self._recently_terminated: deque[tuple[float, MarketMachine]] = deque()
        self._schedule: list[tuple[float, int, Callable[[float], None]]] = []
        self._sequence = itertools.count()
        self._transitions: list[Transition] = []
        self._reclaim_random, self._load_random, self._reply_random = (
            random.Random(f"{scenario.seed}/{region}/{purpose}") for purpose in ("reclaim", "load", "reply")
        )

    def start(self, time_zero: float) -> None:
        """Start traces, events, weight loads and billing at time_zero, which may be in the future."""
        self._time_zero = time_zero
        for zone in self._zones.values():
            for pool in zone.pools.values():
                self._schedule_capacity_change(pool)
        for event in self._scenario.events:
            if not isinstance(event, ReclaimEvent | RegionOutageEvent | ZoneFault):
                continue
            targets = resolve_targets(self._scenario, event.targets)
            zones = [zone for name, zone in self._zones.items() if (self.region, name) in targets]
            if isinstance(event, ReclaimEvent):
                self._call_at(time_zero + event.at_s, partial(self._apply_reclaim, event, zones))
            elif isinstance(event, RegionOutageEvent):
                self._call_at(time_zero + event.at_s, partial(self._apply_region_outage, event, zones))
            else:
                self._call_at(time_zero + event.at_s, partial(self._apply_fault, event, zones))

    @property
    def next_event_time(self) -> float:
        """Nothing changes before this time, unless a call changes it."""
        return self._schedule[0][0] if self._schedule else math.inf

    def advance(self, now: float) -> list[Transition]:
        """Return the transitions since the previous call in order, including those that calls caused."""
        self._run_schedule(now)
        transitions, self._transitions = self._transitions, []
        return transitions

    def launch_machine(
        self, now: float, token: str, offering: Offering, tags: Mapping[str, str] | None = None
    ) -> MarketMachine:
        """Return the token's machine, even if it is terminated, or launch it. Raises a MarketError."""
        if offering.region != self.region or offering.zone not in self._zones:
            raise InvalidParameterError(f"{offering.region}/{offering.zone} is not a zone of {self.region}")
        if (offering.machine_type, offering.capacity_type) not in self._price_steps:
            raise InvalidParameterError(f"{self.region} has no machine type {offering.machine_type!r}")
        self._admit_call(now, self._launch_bucket, offering.zone)
        parameters = (offering, tags or {})
        if self._parameters_by_token.setdefault(token, parameters) != parameters:
            raise TokenMismatchError(f"token {token!r} was first used with other parameters")
        if token in self._machines_by_token:
            return self._machines_by_token[token]
        if self.count_available(now, offering) == 0:
            raise StockoutError(f"no {offering.capacity_type} capacity in {self.region}/{offering.zone}")
        machine_id = f"{self._machine_id_prefix}-{len(self.machines) + 1:06d}"
        load_time_s = math.inf if self._zones[offering.zone].has_boot_failure else self._draw_load_time_s(now)
        machine = MarketMachine(machine_id, token, *parameters, now, load_time_s)
        self.machines[machine_id] = self.running_machines[machine_id] = machine
        self._machines_by_token[token] = machine
        if offering.capacity_type == "spot":
            self._zones[offering.zone].pools[offering.machine_type].spot_machines[machine_id] = machine
        self._counts_by_source[get_capacity_source(offering)] += 1
        self._transitions.append(Transition(now, "launch", machine))
        if machine.ready_at < math.inf:
            self._call_at(machine.ready_at, partial(self._finish_load, machine))
        return machine

    def get_machine(self, now: float, machine_id: str) -> MarketMachine | None:
        """The API call: metered, and subject to outages, but not to list_delay_s."""
        machine = self.machines.get(machine_id)
        self._admit_call(now, self._other_bucket, machine.offering.zone if machine else None)
        return machine

    def terminate_machine(self, now: float, machine_id: str) -> None:
        """The API call: metered, and subject to outages. An unknown or terminated ID is not an error."""
        self.get_machine(now, machine_id)
        self.end_machine(now, machine_id, "api")

    def end_machine(self, now: float, machine_id: str, cause: TerminationCause) -> None:
        """Terminate without an API call."""
        self._run_schedule(now)
        if machine := self.running_machines.get(machine_id):
            self._terminate(machine, cause, now)

    def list_machines(self, now: float) -> list[tuple[MarketMachine, bool]]:
        """The API call: return (machine, is_terminated) as they were list_delay_s ago."""
        self._admit_call(now, self._other_bucket, None)
        view_time = now - self.spec.list_delay_s
        return [
            *((item, False) for item in self.running_machines.values() if item.launched_at <= view_time),
            *(
                (item, terminated_at <= view_time)
                for terminated_at, item in self._recently_terminated
                if item.launched_at <= view_time < terminated_at + TERMINATED_LISTING_S
            ),
        ]

    def draw_lost_reply(self) -> bool:
        """Return whether the reply to a successful launch is lost."""
        return self._reply_random.random() < self.spec.lost_reply_rate

    def get_outage_mode(self, now: float, zone_name: str | None) -> Literal["error", "lost_reply"] | None:
        """With zone_name None, the call concerns the whole region and any zone's outage affects it."""
        self._run_schedule(now)
        modes = [
            fault.mode
            for name, zone in self._zones.items()
            if zone_name in (None, name)
            for fault in zone.faults
            if isinstance(fault, ApiOutageEvent)
        ]
        return "error" if "error" in modes else "lost_reply" if modes else None

    def count_available(self, now: float, offering: Offering) -> int:
        """Return how many more machines of this offering fit. Machines under notice occupy capacity."""
        self._run_schedule(now)
        if offering.reservation_id:
            return self.spec.reserved_capacity - self._counts_by_source["reserved"]
        zone = self._zones[offering.zone]
        is_spot = offering.capacity_type == "spot"
        if any(isinstance(fault, StockoutEvent) and (is_spot or fault.on_demand) for fault in zone.faults):
            return 0
        if is_spot:
            pool = zone.pools.get(offering.machine_type)
            return max(0, pool.capacity - len(pool.spot_machines)) if pool else 0
        return self.spec.on_demand_capacity - self._counts_by_source["on-demand"]

    def count_sellable(self, now: float) -> int:
        """Return how many machines that can boot launch calls could get now, ignoring rate limits."""
        names = [
            name
            for name, zone in self._zones.items()
            if self.get_outage_mode(now, name) != "error" and not zone.has_boot_failure
        ]
        spot_count = sum(
            self.count_available(now, Offering(self.region, name, "spot", machine_type))
            for name in names
            for machine_type in self._zones[name].pools
        )
        counts = [self.count_available(now, Offering(self.region, name, "on-demand")) for name in names]
        # The service's configuration places the reservation in the first zone.
        has_reservation = next(iter(self._zones)) in names
        reserved_count = self.spec.reserved_capacity - self._counts_by_source["reserved"]
        return spot_count + max(counts, default=0) + has_reservation * reserved_count

    def get_prices(self, now: float) -> dict[Offering, float]:
        return {
            Offering(self.region, zone, capacity_type, machine_type): get_price(steps, now - self._time_zero)
            for (machine_type, capacity_type), steps in self._price_steps.items()
            for zone in self._zones
        }

    def fetch_prices(self, now: float) -> dict[Offering, float]:
        """The API call: metered, and subject to outages."""
        self._admit_call(now, self._other_bucket, None)
        return self.get_prices(now)

    def compute_bill(self, now: float) -> float:
        """Return the charges from time 0 to now."""
        return sum(self.compute_bills(now).values())

    def compute_bills(self, now: float, start_s: float = 0.0) -> dict[tuple[str, str], float]:
        """Return the charges from start_s after time 0 to now, by source of capacity and machine type."""
        self._run_schedule(now)
        bills: defaultdict[tuple[str, str], float] = defaultdict(float)
        if self.spec.reserved_capacity:
            bills["reserved", ""] = compute_reservation_charge(self.spec, start_s, now - self._time_zero)
        for machine in self.machines.values():
            offering = machine.offering
            if not offering.reservation_id:
                ended_at = now if machine.terminated_at is None else min(machine.terminated_at, now)
                bills[offering.capacity_type, offering.machine_type] += compute_charge(
                    self._price_steps[offering.machine_type, offering.capacity_type],
                    max(machine.launched_at - self._time_zero, start_s),
                    ended_at - self._time_zero,
                )
        return bills

    def _admit_call(self, now: float, bucket: TokenBucket, zone_name: str | None) -> None:
        if self.get_outage_mode(now, zone_name) == "error":
            raise OutageError(f"the API of {self.region} is unavailable")
        if not bucket.take_token(now):
            raise RateLimitError(f"the API rate limit of {self.region} is exceeded")

    def _draw_load_time_s(self, now: float) -> float:
        if now < self._time_zero:
            return 0.0
        replica = self._scenario.replica
        if self._load_random.random() < replica.load_failure_rate:
            return math.inf
        return replica.load_time_s * (1 + replica.load_time_jitter * self._load_random.uniform(-1, 1))

    def _call_at(self, time: float, action: Callable[[float], None]) -> None:
        heapq.heappush(self._schedule, (time, next(self._sequence), action))

    def _run_schedule(self, now: float) -> None:
        while self._schedule and self._schedule[0][0] <= now:
            time, _, action = heapq.heappop(self._schedule)
            action(time)

    def _schedule_capacity_change(self, pool: Pool) -> None:
        if change := next(pool.capacity_changes, None):
            self._call_at(self._time_zero + change[0], partial(self._change_capacity, pool, change[1]))

    def _change_capacity(self, pool: Pool, capacity: int, now: float) -> None:
        pool.trace_capacity = capacity
        machines = pool.list_unselected_machines()
        excess_machines = self._reclaim_random.sample(machines, max(0, len(machines) - pool.capacity))
        self._reclaim_machines(excess_machines, now, self.spec.reclaim_spread_s, self.spec.notice_s)
        self._schedule_capacity_change(pool)

    def _apply_reclaim(self, event: ReclaimEvent, zones: list[Zone], now: float) -> None:
        pools = [pool for zone in zones for pool in zone.pools.values()]
        machines = [machine for pool in pools for machine in pool.spot_machines.values()]
        selected = self._reclaim_random.sample(machines, scale_count(len(machines), event.fraction))
        notice_s = self.spec.notice_s if event.notice_s is None else event.notice_s
        self._reclaim_machines(selected, now, event.over_s, notice_s)
        limits = [len(pool.list_unselected_machines()) for pool in pools]
        for pool, limit in zip(pools, limits, strict=True):
            pool.capacity_limits.append(limit)

        def remove_limits(_: float) -> None:
            for pool, limit in zip(pools, limits, strict=True):
                pool.capacity_limits.remove(limit)

        self._call_at(now + event.for_s, remove_limits)

    def _apply_region_outage(self, event: RegionOutageEvent, zones: list[Zone], now: float) -> None:
        api_outage = ApiOutageEvent(at_s=event.at_s, for_s=event.for_s, targets=event.targets, mode="error")
        self._apply_fault(api_outage, zones, now)
        for machine in list(self.running_machines.values()) if zones else ():
            self._terminate(machine, "reclaim", now)

    def _apply_fault(self, event: ZoneFault, zones: list[Zone], now: float) -> None:
        for zone in zones:
            zone.faults.append(event)

        def remove_fault(_: float) -> None:
            for zone in zones:
                zone.faults.remove(event)

        self._call_at(now + event.for_s, remove_fault)

    def _reclaim_machines(
        self, machines: Sequence[MarketMachine], now: float, spread_s: float, notice_s: float
    ) -> None:
        """A machine that is selected twice gets the earlier notice and the earlier termination."""
        for index, machine in enumerate(machines):
            notice_time = now + spread_s * index / len(machines)
            machine.reclaim_at = min(machine.reclaim_at, notice_time + notice_s)
            if notice_s > 0:
                self._call_at(notice_time, partial(self._send_notice, machine))
            self._call_at(machine.reclaim_at, partial(self._terminate, machine, "reclaim"))

    def _finish_load(self, machine: MarketMachine, now: float) -> None:
        if machine.terminated_at is None:
            self._transitions.append(Transition(now, "ready", machine))

    def _send_notice(self, machine: MarketMachine, now: float) -> None:
        if machine.terminated_at is None and machine.noticed_at is None:
            machine.noticed_at = now
            self._transitions.append(Transition(now, "notice", machine))

    def _terminate(self, machine: MarketMachine, cause: TerminationCause, now: float) -> None:
        if self.running_machines.pop(machine.machine_id, None) is None:
            return
        machine.terminated_at, machine.termination_cause = now, cause
        if machine.offering.capacity_type == "spot":
            pool = self._zones[machine.offering.zone].pools[machine.offering.machine_type]
            del pool.spot_machines[machine.machine_id]
        self._counts_by_source[get_capacity_source(machine.offering)] -= 1
        self._recently_terminated.append((now, machine))
        while self._recently_terminated[0][0] < now - self.spec.list_delay_s - TERMINATED_LISTING_S:
            self._recently_terminated.popleft()
        self._transitions.append(Transition(now, "terminate", machine))
