"""The check that a removal passes if it relies on other replicas taking over. No I/O.

A policy counts every replica that may be serving, which is too weak a reason to give one up. Here the demand
and the floor must be met by replicas that serve no later than the removed one: for a ready replica, by
verified ones. Each retirement says how much of that it guarantees.
The policy repeats a rejected retirement in a later pass.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence, Set

from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.routability import Routability
from spotmesh.policy.base import Plan, Replica, Retire, Snapshot
from spotmesh.policy.floor import (
    Requirement,
    Shortfall,
    build_floor_requirements,
    can_remove_replica,
    get_shortfalls,
)
from spotmesh.policy.forecast import MAX_DECLINE_PER_TIMESCALE, MIN_TIMESCALE_S
from spotmesh.policy.precedence import Guarantee
from spotmesh.policy.retirements import MAX_CANCEL_DELAY_S
from spotmesh.policy.topology import Topology
from spotmesh.protocol.slots import SlotRecord

CAPACITY_TOLERANCE = 1e-9
"""Covers the rounding of Replica.size_share."""
TRAFFIC_RETENTION_S = 30.0
"""The service counts as idle after this long without a request or a stream."""


class RetirementGate:
    def __init__(self, observer: Observer) -> None:
        self._routability = Routability(observer)
        self._observer = observer
        self._topology = Topology(observer.config)
        floor, *self._reserves = build_floor_requirements(observer.config, self._topology)
        self._floor = floor._replace(replica_count=observer.config.min_ready_replicas)
        self._inherited_count: int | None = None
        self._traffic_at, self._measured_at = -math.inf, math.inf

    def list_warnings(self, records: Iterable[SlotRecord], now: float) -> list[str]:
        routability, warnings = self._routability, []
        ready = [item for item in records if item.state == "ready" and self._is_alive(item, now)]
        if regions := Counter(
            item.offering.region for item in ready if routability.is_unreachable(item, now)
        ):
            warnings.append(
                f"no router reaches {regions.total()} ready replicas in {', '.join(sorted(regions))}"
            )
        return (
            [*warnings, f"no replica is retired while {routability.error}"] if routability.error else warnings
        )

    def select_retirements(
        self,
        retirements: Sequence[Retire],
        plan: Plan,
        snapshot: Snapshot,
        records: Mapping[str, SlotRecord],
        verified_ids: Set[str],
    ) -> list[Retire]:
        """Return those of `retirements` that are safe together. Call it in every planning pass."""
        now, routability, selected = snapshot.now, self._routability, []
        routability.update_routers(now)
        floor = self._floor._replace(replica_count=self._update_min_count(snapshot))
        if not retirements or snapshot.is_paused:
            return []
        durable = [item for item in snapshot.replicas if item.notice_deadline is None]
        counted = {item.slot_id: item for item in durable if self._is_alive(records.get(item.slot_id), now)}
        verified_ids = {key for key in verified_ids if routability.is_routable(records[key], now)}
        units, retired_ids = (
            min(math.ceil(plan.needed_replicas), plan.target_units),
            {item.slot_id for item in retirements},
        )
        goals = [floor._replace(replica_count=plan.target_replicas), *self._reserves]
        # The policy may accept a shortfall, as after a cordon, but not one that unverified replicas hide.
        planned = [item for item in durable if item.state == "ready" and item.slot_id not in retired_ids]
        planned_shortfalls = [Shortfall(), *get_shortfalls(goals, self._count_by_region(planned))]
        units_by_guarantee = {
            Guarantee.REMAINDER: min(units, self._sum_units(planned)),
            Guarantee.TARGET: units,
        }
        verified = {key: item for key, item in counted.items() if key in verified_ids}
        verified_counts, verified_units = (
            self._count_by_region(verified.values()),
            self._sum_units(verified.values()),
        )
        for slot_id, retirement in {item.slot_id: item for item in retirements}.items():
            record, guarantee = records[slot_id], retirement.guarantee
            region, own_units = self._get_region_index(record), 0.0
            counts = verified_counts.copy()
            if slot_id in verified:
                own_units = self._sum_units([verified[slot_id]])
            else:
                counts[region] += 1
            if record.state == "loading":
                is_safe = record.notice_deadline is not None or guarantee <= Guarantee.FLOOR
                others = (item for key, item in counted.items() if key != slot_id)
                is_safe = is_safe or self._can_cancel_load(record, list(others), units, floor)
            elif not (self._is_alive(record, now) and routability.are_routers_current(now)):
                is_safe = False  # An agent that does not report cannot be drained, and may be serving.
            elif guarantee is Guarantee.REGIONS:
                is_safe = counts[region] > 1 and floor.get_shortfall(counts).region_count > 0
            elif guarantee <= Guarantee.FLOOR:
                is_safe = guarantee is Guarantee.NONE or can_remove_replica([self._floor], counts, region)
            else:
                shortfalls = planned_shortfalls if slot_id in counted else None
                is_safe = verified_units - own_units >= units_by_guarantee[guarantee] - CAPACITY_TOLERANCE
                is_safe = is_safe and can_remove_replica([floor, *goals], counts, region, shortfalls)
            if is_safe:
                selected.append(retirement)
                counted.pop(slot_id, None)
                verified_counts[region] -= slot_id in verified
                verified_units -= own_units
        return selected

    def _can_cancel_load(
        self, record: SlotRecord, others: list[Replica], units: float, floor: Requirement
    ) -> bool:
        """The floor may not wait for a replica that started later, and the demand only MAX_CANCEL_DELAY_S."""
        for_floor, for_demand = (
            [
                item
                for item in others
                if item.state == "ready" or item.created_at <= record.created_at + delay_s
            ]
            for delay_s in (0, MAX_CANCEL_DELAY_S)
        )
        counts, region = self._count_by_region([record, *for_floor]), self._get_region_index(record)
        return self._sum_units(for_demand) >= units and can_remove_replica([floor], counts, region)

    def _update_min_count(self, snapshot: Snapshot) -> int:
        """Bound the decline of an inherited fleet, because the forecast that sized it may have been lost."""
        observer, now, agents = self._observer, snapshot.now, self._observer.registry.agents.values()
        if self._inherited_count is None:
            self._inherited_count = len(snapshot.replicas)
        if snapshot.demand is None:
            # Replicas also count flex streams, which are no demand, so the routers' counts come first.
            counts = [item.open_stream_count for item in observer.routers.list_latest_reports(now)]
            counts = counts or [agent.report.stream_count for agent in agents if agent.is_reporting(now)]
            if observer.estimator.requests_per_s or observer.estimator.has_unreported_requests or any(counts):
                self._traffic_at = now
        elif now < self._measured_at:
            self._measured_at = now
            self._inherited_count = min(self._inherited_count, sum(agent.is_ready(now) for agent in agents))
        elapsed_share = (now - self._measured_at) / max(observer.config.max_load_time_s, MIN_TIMESCALE_S)
        share = 1 - MAX_DECLINE_PER_TIMESCALE * elapsed_share if 0 <= elapsed_share < 1 else 0.0
        if snapshot.demand is None and now - self._traffic_at < TRAFFIC_RETENTION_S:
            share = 1.0
        return max(self._floor.replica_count, round(share * self._inherited_count))

    def _is_alive(self, record: SlotRecord | None, now: float) -> bool:
        """Whether it loads or serves."""
        if record is None or record.state != "ready":
            return record is not None and record.state == "loading"
        agent = self._observer.registry.get_agent(record)
        return agent is not None and agent.is_ready(now)

    def _get_region_index(self, record: SlotRecord) -> int:
        return self._topology.region_names.index(record.offering.region)

    def _sum_units(self, replicas: Iterable[Replica]) -> float:
        units, pools = self._topology.units, self._topology.pool_by_offering
        return sum(item.size_share * units[pools[item.offering]] for item in replicas)

    def _count_by_region(self, replicas: Iterable[Replica | SlotRecord]) -> list[int]:
        counts = Counter(item.offering.region for item in replicas)
        return [counts[name] for name in self._topology.region_names]
