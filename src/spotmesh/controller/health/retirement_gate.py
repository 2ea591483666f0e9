"""The check that a removal passes if it relies on other replicas taking over. No I/O.

A policy counts every replica that may be serving, so that a short silence buys no machine. That is too weak a
reason to give one up. Here a replica counts only if it is verified: its agent reports, it is proven, and the
routers know it. A rejected retirement is not remembered, and the policy asks again in a later pass.
"""

import math
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import NamedTuple

from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.routability import Routability
from spotmesh.controller.state.lifecycle import ACTIVE_STATES
from spotmesh.policy.base import Plan, Replica, Retire, Snapshot
from spotmesh.policy.floor import (
    Requirement,
    Shortfall,
    build_floor_requirements,
    can_remove_replica,
    get_shortfalls,
)
from spotmesh.policy.forecast import MAX_DECLINE_PER_TIMESCALE, MIN_TIMESCALE_S
from spotmesh.policy.planner import MAX_CANCEL_DELAY_S
from spotmesh.policy.topology import Topology
from spotmesh.protocol.slots import SlotRecord

TRAFFIC_RETENTION_S = 30.0
"""The service counts as idle after this long without a request or a stream."""


class _Fleet(NamedTuple):
    expected: dict[str, Replica]
    """The replicas that the policy counts, and that load or serve."""
    verified: dict[str, Replica]
    protected_ids: Set[str]
    """An inherited fleet, while it has traffic that this process has not measured yet."""
    needed_units: int
    requirements: list[Requirement]
    planned_shortfalls: list[Shortfall]
    """The policy may accept a shortfall, as after a cordon, but not one that unverified replicas hide."""


class RetirementGate:
    def __init__(self, observer: Observer) -> None:
        config = observer.config
        self.warnings: list[str] = []
        self._observer = observer
        self._routability = Routability(observer)
        topology = Topology(config)
        self._units = dict(zip(topology.offerings, topology.units, strict=True))
        self._floor = build_floor_requirements(config, topology)
        self._floor[0] = self._floor[0]._replace(replica_count=config.min_ready_replicas)
        self._region_indexes = {name: index for index, name in enumerate(config.regions)}
        self._timescale_s = max(config.max_load_time_s, MIN_TIMESCALE_S)
        self._traffic_at = -math.inf
        self._inherited_ids: set[str] | None = None
        """The slots at the start of the term. From _measured_at, those that served then."""
        self._measured_at = math.inf
        """When this term first had a measurement of the demand."""

    def select_retirements(
        self,
        retirements: Sequence[Retire],
        plan: Plan,
        snapshot: Snapshot,
        records: Mapping[str, SlotRecord],
        verified_slot_ids: Set[str],
    ) -> list[Retire]:
        """Return those of `retirements` that are safe together. Call it in every planning pass."""
        now, routability = snapshot.now, self._routability
        routability.update_routers(now)
        serving = {key: record for key, record in records.items() if self._is_serving(record, now)}
        unreachable_ids = {key for key, record in serving.items() if routability.is_unreachable(record, now)}
        self.warnings = []
        if regions := sorted({records[slot_id].offering.region for slot_id in unreachable_ids}):
            self.warnings.append(
                f"no router reaches {len(unreachable_ids)} ready replicas in {', '.join(regions)}"
            )
        if routability.error:
            self.warnings.append(f"no replica is retired while {routability.error}")
        if not retirements or snapshot.is_paused:
            return []
        fleet, selected = self._build_fleet(retirements, plan, snapshot, records, verified_slot_ids), []
        for slot_id, retirement in {item.slot_id: item for item in retirements}.items():
            record, is_protected = records[slot_id], slot_id in fleet.protected_ids
            if record.state == "loading":
                is_safe = record.notice_deadline is not None or retirement.frees_slot
                is_safe = is_safe or (not is_protected and self._can_cancel_load(record, fleet))
            elif slot_id not in serving or not routability.are_routers_current(now):
                # An agent that does not report cannot be drained, and may be serving.
                is_safe = False
            elif slot_id in unreachable_ids:
                is_safe = not is_protected and (slot_id in fleet.expected or self._is_demand_met(fleet))
            else:
                is_safe = self._can_drain(record, retirement, fleet)
            if is_safe:
                selected.append(retirement)
                fleet.expected.pop(slot_id, None)
                fleet.verified.pop(slot_id, None)
        return selected

    def _build_fleet(
        self,
        retirements: Sequence[Retire],
        plan: Plan,
        snapshot: Snapshot,
        records: Mapping[str, SlotRecord],
        verified_slot_ids: Set[str],
    ) -> _Fleet:
        now, floor = snapshot.now, self._floor[0]
        durable = [item for item in snapshot.replicas if item.notice_deadline is None]
        expected = {
            item.slot_id: item
            for item in durable
            if (record := records.get(item.slot_id))
            and (record.state == "loading" or self._is_serving(record, now))
        }
        verified = {
            slot_id: item
            for slot_id, item in expected.items()
            if slot_id in verified_slot_ids and self._routability.is_routable(records[slot_id], now)
        }
        units = min(math.ceil(plan.needed_replicas), math.floor(plan.target_replicas * plan.mean_units))
        if any(item.needs_replacement for item in durable):
            # A successor needs a slot, even if the demand could use them all.
            max_units = self._observer.config.max_replicas * plan.mean_units
            units = min(units, math.floor(max_units - max(self._units.values())))
        is_demand_unknown = snapshot.demand is None and now - self._traffic_at < TRAFFIC_RETENTION_S
        protected_ids = (self._inherited_ids or set()) if is_demand_unknown else set()
        min_count = max(floor.replica_count, len(protected_ids) or self._get_inherited_minimum(now))
        goals = [floor._replace(replica_count=plan.target_replicas), *self._floor[1:]]
        retired_ids = {item.slot_id for item in retirements}
        planned_counts = self._count_by_region(
            item for item in durable if item.state == "ready" and item.slot_id not in retired_ids
        )
        requirements = [floor._replace(replica_count=min_count), *goals]
        shortfalls = [Shortfall(), *get_shortfalls(goals, planned_counts)]
        return _Fleet(expected, verified, protected_ids, units, requirements, shortfalls)

    def _is_demand_met(self, fleet: _Fleet) -> bool:
        has_floor = len(fleet.verified) >= self._floor[0].replica_count
        return has_floor and self._sum_units(fleet.verified.values()) >= fleet.needed_units

    def _can_drain(self, record: SlotRecord, retirement: Retire, fleet: _Fleet) -> bool:
        others = [item for slot_id, item in fleet.verified.items() if slot_id != record.slot_id]
        counts, region = self._count_by_region(others), self._region_indexes[record.offering.region]
        counts[region] += 1
        if retirement.frees_slot:
            return counts[region] > 1 and self._floor[0].get_shortfall(counts).region_count > 0
        if retirement.may_leave_shortage:
            return can_remove_replica(self._floor, counts, region)
        # The policy has accepted no shortfall for a replica that it does not count.
        shortfalls = fleet.planned_shortfalls if record.slot_id in fleet.expected else None
        is_demand_met = self._sum_units(others) >= fleet.needed_units
        return is_demand_met and can_remove_replica(fleet.requirements, counts, region, shortfalls)

    def track_demand(self, snapshot: Snapshot, records: Mapping[str, SlotRecord]) -> None:
        """Call it in every planning pass, before the launches of that pass."""
        observer, now = self._observer, snapshot.now
        if self._inherited_ids is None:
            self._inherited_ids = {key for key, record in records.items() if record.state in ACTIVE_STATES}
        if snapshot.demand is None:
            # Replicas also count flex streams, which are no demand, so the routers' counts come first.
            estimator, agents = observer.estimator, observer.registry.agents.values()
            stream_counts = [item.open_stream_count for item in observer.routers.list_latest_reports(now)]
            stream_counts = stream_counts or [
                agent.report.stream_count for agent in agents if agent.is_reporting(now)
            ]
            if estimator.requests_per_s or estimator.has_unreported_requests or any(stream_counts):
                self._traffic_at = now
        elif now < self._measured_at:
            self._measured_at = now
            self._inherited_ids &= {key for key, record in records.items() if self._is_serving(record, now)}

    def _get_inherited_minimum(self, now: float) -> int:
        """Bound the decline of an inherited fleet, because the forecast that sized it may have been lost."""
        elapsed_share = (now - self._measured_at) / self._timescale_s
        if not self._inherited_ids or not 0 <= elapsed_share < 1:
            return 0
        return round(len(self._inherited_ids) * (1 - MAX_DECLINE_PER_TIMESCALE * elapsed_share))

    def _can_cancel_load(self, record: SlotRecord, fleet: _Fleet) -> bool:
        """Return False if the floor or the demand would then wait for a replica that started later."""
        delays = [
            (item, item.created_at - record.created_at if item.state == "loading" else 0.0)
            for item in fleet.expected.values()
            if item.slot_id != record.slot_id
        ]
        region = self._region_indexes[record.offering.region]
        counts = self._count_by_region(item for item, delay_s in delays if delay_s <= 0)
        counts[region] += 1
        timely_units = self._sum_units(item for item, delay_s in delays if delay_s <= MAX_CANCEL_DELAY_S)
        return timely_units >= fleet.needed_units and can_remove_replica(self._floor[:1], counts, region)

    def _is_serving(self, record: SlotRecord, now: float) -> bool:
        agent = self._observer.registry.get_agent(record)
        return record.state == "ready" and agent is not None and agent.is_ready(now)

    def _sum_units(self, replicas: Iterable[Replica]) -> float:
        return sum(self._units[replica.offering] for replica in replicas)

    def _count_by_region(self, replicas: Iterable[Replica]) -> list[int]:
        counts = [0] * len(self._region_indexes)
        for replica in replicas:
            counts[self._region_indexes[replica.offering.region]] += 1
        return counts
