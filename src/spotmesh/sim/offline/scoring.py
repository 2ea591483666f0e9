"""Scores a finished simulation: unserved demand, and capacity and cost by type and by source."""

from collections import defaultdict
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from spotmesh.policy.base import Overflow
from spotmesh.policy.budget import get_affordable_share
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.slots import get_capacity_source
from spotmesh.sim.offline.fleet import SimulatedFleet
from spotmesh.sim.scenario import Scenario, derive_fleet_config
from spotmesh.sim.scenario.demand import OfferedLoad, compute_reference_bill, get_overflow_units

Interval = tuple[float, float, float]
"""(start, end, weight)"""


class Supply(msgspec.Struct, frozen=True):
    source: str
    machine_type: str
    mean_ready_capacity: float
    """In replicas of the default type. For overflow, what was used."""
    relative_cost: float


class Report(msgspec.Struct, frozen=True, kw_only=True):
    unserved_per_million: float
    relative_cost: float
    served_cost_with_flex: float | None
    """The bill over the on-demand bill for the work done, if flex requests take all that they may."""
    overflow_per_million: float
    shortfall_time_share: float
    """Share of the seconds with less capacity ready than needed."""
    min_ready_share: float
    """The lowest ratio of ready to needed capacity."""
    below_floor_s: int
    """Seconds with fewer than min_ready_replicas ready, or in fewer than min_regions."""
    mean_needed_replicas: float
    mean_ready_replicas: float
    mean_ready_on_demand_replicas: float
    supplies: list[Supply]
    counts: dict[str, int]


@dataclass(frozen=True)
class Result:
    """Each array has one entry per second from time 0, in replicas of the default type."""

    report: Report
    needed_replicas: NDArray[np.float64]
    ready_replicas: NDArray[np.float64]
    ready_on_demand_replicas: NDArray[np.float64]


def _sum_per_second(intervals: list[Interval], second_count: int) -> NDArray[np.float64]:
    """Return the total weight of the `intervals` that contain the middle of each second."""
    rows = np.array(intervals).reshape(-1, 3)
    edges = np.rint(np.clip(rows[:, :2], 0, second_count)).astype(np.int64)
    starts, ends = (np.bincount(column, rows[:, 2], minlength=second_count + 1) for column in edges.T)
    return np.round(np.cumsum(starts - ends, dtype=np.float64)[:-1], 6)


def _list_overflow_shares(
    scenario: Scenario, fleet: SimulatedFleet, second_count: int
) -> NDArray[np.float64]:
    """Return the share of the overflow's limit that max_hourly_cost allows in each second."""
    if scenario.overflow is None:
        return np.zeros(second_count)
    config = derive_fleet_config(scenario)
    overflow = Overflow(scenario.overflow.max_streams, scenario.overflow.price_ratio)
    times, budgets = zip(*fleet.spare_budgets, strict=True)
    shares = np.array([get_affordable_share(config, overflow, budget) for budget in budgets])
    return np.take(shares, np.searchsorted(times, np.arange(second_count), side="right") - 1)


def _compute_resident_shortfall(
    scenario: Scenario, load: OfferedLoad, fleet: SimulatedFleet
) -> NDArray[np.float64]:
    """Return, for each second, the demand with a residency limit above its geography's ready capacity."""
    config, second_count = derive_fleet_config(scenario), len(load.demand_replicas)
    shortfall = np.zeros(second_count)
    for name in scenario.traffic.residency:
        intervals = [
            (start, end, config.get_capacity_units(machine.offering.machine_type))
            for start, end, machine in fleet.list_ready_intervals()
            if scenario.regions[machine.offering.region].geography == name
        ]
        capacity = _sum_per_second(intervals, second_count)
        if scenario.overflow_geography == name:
            capacity += get_overflow_units(scenario) * _list_overflow_shares(scenario, fleet, second_count)
        shares = [scenario.traffic.get_resident_shares(second)[name] for second in range(second_count)]
        shortfall += np.maximum(load.demand_replicas * shares - capacity, 0)
    return shortfall


def score_run(scenario: Scenario, load: OfferedLoad, fleet: SimulatedFleet) -> Result:
    config, needed, start_s = derive_fleet_config(scenario), load.needed_replicas, scenario.score_from_s
    scored = slice(int(start_s), None)
    by_region: defaultdict[str, list[Interval]] = defaultdict(list)
    by_supply: defaultdict[tuple[str, str], list[Interval]] = defaultdict(list)
    for start, end, machine in fleet.list_ready_intervals():
        offering = machine.offering
        by_region[offering.region].append((start, end, 1))
        units = config.get_capacity_units(offering.machine_type)
        by_supply[get_capacity_source(offering), offering.machine_type].append((start, end, units))
    ready, on_demand, machine_counts, region_counts = np.zeros((4, len(needed)))
    for intervals in by_region.values():
        counts = _sum_per_second(intervals, len(needed))
        machine_counts += counts
        region_counts += counts > 0
    mean_capacities: dict[tuple[str, str], float] = {}
    for key, intervals in by_supply.items():
        capacity = _sum_per_second(intervals, len(needed))
        mean_capacities[key] = float(capacity[scored].mean())
        ready += capacity
        on_demand += capacity * (key[0] == "on-demand")

    floor = scenario.service.min_ready_replicas
    excess = np.maximum(load.demand_replicas - ready, 0)
    overflow = np.minimum(
        excess, get_overflow_units(scenario) * _list_overflow_shares(scenario, fleet, len(needed))
    )
    unserved = np.maximum(excess - overflow, floor - machine_counts)
    unserved = np.maximum(unserved, _compute_resident_shortfall(scenario, load, fleet))
    bills: defaultdict[tuple[str, str], float] = defaultdict(float)
    for market in fleet.markets.values():
        for key, charge in market.compute_bills(scenario.duration_s, start_s).items():
            bills[key] += charge
    if scenario.overflow:
        bills["overflow", ""] += scenario.overflow.price_ratio * compute_reference_bill(
            scenario, overflow, start_s
        )
        mean_capacities["overflow", ""] = float(overflow[scored].mean())

    bill, reference_bill = sum(bills.values()), compute_reference_bill(scenario, needed, start_s)
    bounds = derive_replica_bounds(config)
    served = np.maximum(
        np.minimum(needed, ready + overflow), ready * bounds.flex_streams / bounds.rated_streams
    )
    served_bill = compute_reference_bill(scenario, served, start_s)
    is_below_floor = (machine_counts < floor) | (region_counts < min(scenario.service.min_regions, floor))
    scored_needed, scored_ready = needed[scored], ready[scored]
    report = Report(
        unserved_per_million=float(1e6 * unserved[scored].sum() / scored_needed.sum()),
        relative_cost=bill / reference_bill,
        served_cost_with_flex=bill / served_bill if served_bill else None,
        overflow_per_million=float(1e6 * overflow[scored].sum() / scored_needed.sum()),
        shortfall_time_share=float(np.mean(overflow[scored] + unserved[scored] > 0)),
        min_ready_share=float(np.min(scored_ready[scored_needed > 0] / scored_needed[scored_needed > 0])),
        below_floor_s=int(is_below_floor.sum()),
        mean_needed_replicas=float(scored_needed.mean()),
        mean_ready_replicas=float(scored_ready.mean()),
        mean_ready_on_demand_replicas=float(on_demand[scored].mean()),
        supplies=[
            Supply(*key, mean_capacities.get(key, 0.0), item / reference_bill)
            for key, item in sorted(bills.items())
        ],
        counts=dict(sorted(fleet.counters.items())),
    )
    return Result(report, needed, ready, on_demand)
