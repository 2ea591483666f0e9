"""A lower bound on the cost of serving all demand, for a policy that knows the future.

It ignores the bill for loading, reclaim and stockout events, API limits and the loss of a cloud, each of
which can only add cost.
"""

import math

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.demand import compute_offered_load, compute_reference_bill
from spotmesh.sim.scenario.schema import RegionSpec, ZoneSpec
from spotmesh.sim.scenario.traces import iterate_capacity_changes


def compute_clairvoyant_cost(scenario: Scenario) -> float:
    """Return the relative cost of filling each second's need from the cheapest usable capacity."""
    needed = compute_offered_load(scenario).needed_replicas
    supplies: list[tuple[float, RegionSpec, ZoneSpec | None]] = []
    for region in scenario.regions.values():
        supplies.append((region.on_demand_price, region, None))
        supplies += [(region.spot_price, region, zone) for zone in region.zones.values()]
    remaining, hourly_costs = needed.copy(), np.zeros(len(needed))
    for price, region, zone in sorted(supplies, key=lambda supply: supply[0]):
        capacity = region.on_demand_capacity if zone is None else _compute_max_ready(scenario, region, zone)
        used = np.minimum(remaining, capacity)
        hourly_costs += price * used
        remaining -= used
    equivalent_replicas = hourly_costs / scenario.mean_on_demand_price
    return compute_reference_bill(scenario, equivalent_replicas) / compute_reference_bill(scenario, needed)


def _compute_max_ready(scenario: Scenario, region: RegionSpec, zone: ZoneSpec) -> NDArray[np.int64]:
    """Machines outlive a drop by their notice, and a ready one has run for a whole load time."""
    second_count = math.ceil(scenario.duration_s)
    changes = []
    for time_s, capacity in iterate_capacity_changes(zone):
        if time_s >= second_count:
            break
        changes.append((math.ceil(time_s), capacity))
    starts, capacities = np.array(changes).T
    per_second = np.repeat(capacities, np.diff(starts, append=second_count))
    running = _compute_trailing_max(per_second, math.ceil(region.notice_s + region.reclaim_spread_s))
    load_time_s = scenario.replica.load_time_s * (1 - scenario.replica.load_time_jitter)
    return -_compute_trailing_max(-running, int(load_time_s))


def _compute_trailing_max(values: NDArray[np.int64], window: int) -> NDArray[np.int64]:
    """Return, for each index i, the maximum of values[i - window] to values[i]."""
    result, covered = values.copy(), 0
    while covered < window:
        shift = min(covered + 1, window - covered)
        result[shift:] = np.maximum(result[shift:], result[:-shift])
        covered += shift
    return result
