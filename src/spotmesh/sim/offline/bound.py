"""A lower bound on the cost of serving all demand, for a policy that knows the future.

It ignores the bill for loading, reclaim and stockout events, API limits and the loss of a cloud, each of
which can only add cost.
"""

import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spotmesh.protocol.slots import CapacityType
from spotmesh.sim.scenario import Scenario, derive_fleet_config
from spotmesh.sim.scenario.demand import compute_offered_load, compute_reference_bill, get_overflow_units
from spotmesh.sim.scenario.machine_types import compute_reservation_charge, get_price, get_price_steps
from spotmesh.sim.scenario.schema import PoolSpec, PriceSteps, RegionSpec
from spotmesh.sim.scenario.traces import iterate_capacity_changes


class _Supply(NamedTuple):
    unit_prices: PriceSteps
    machine_counts: NDArray[np.int64] | float
    units_per_machine: float = 1.0


def compute_clairvoyant_cost(scenario: Scenario) -> float:
    """Return the relative cost of filling each second's need from the cheapest usable capacity."""
    needed, start_s = compute_offered_load(scenario).needed_replicas, scenario.score_from_s
    supplies = _list_supplies(scenario)
    change_times_s = {
        min(math.ceil(time_s), len(needed)) for item in supplies for time_s, _ in item.unit_prices
    }
    remaining, hourly_costs = needed.copy(), np.zeros(len(needed))
    for start, end in pairwise(sorted({*change_times_s, len(needed)})):
        for supply in sorted(supplies, key=lambda item: get_price(item.unit_prices, start)):
            counts = np.broadcast_to(supply.machine_counts, needed.shape)[start:end]
            used = np.minimum(remaining[start:end], counts * supply.units_per_machine)
            hourly_costs[start:end] += get_price(supply.unit_prices, start) * used
            remaining[start:end] -= used
    bill = compute_reference_bill(scenario, hourly_costs / scenario.mean_on_demand_price, start_s)
    bill += sum(
        compute_reservation_charge(item, start_s, scenario.duration_s) for item in scenario.regions.values()
    )
    return bill / compute_reference_bill(scenario, needed, start_s)


def _list_supplies(scenario: Scenario) -> list[_Supply]:
    """Each type gets all of on_demand_capacity, which can only lower the bound."""
    config, supplies = derive_fleet_config(scenario), []

    def add_supply(
        region: str, machine_type: str, capacity_type: CapacityType, counts: NDArray[np.int64] | float
    ) -> None:
        units = config.get_capacity_units(machine_type)
        steps = get_price_steps(scenario, region, machine_type, capacity_type)
        supplies.append(_Supply([(time_s, price / units) for time_s, price in steps], counts, units))

    for name, region in scenario.regions.items():
        supplies.append(_Supply([(0.0, 0.0)], region.reserved_capacity))
        for machine_type in region.list_machine_types():
            add_supply(name, machine_type, "on-demand", region.on_demand_capacity)
            pools = [zone.get_pools().get(machine_type) for zone in region.zones.values()]
            counts = sum(_compute_max_ready(scenario, region, pool) for pool in pools if pool)
            add_supply(name, machine_type, "spot", counts)
    if scenario.overflow:
        price = scenario.overflow.price_ratio * scenario.mean_on_demand_price
        supplies.append(_Supply([(0.0, price)], get_overflow_units(scenario)))
    return supplies


def _compute_max_ready(scenario: Scenario, region: RegionSpec, pool: PoolSpec) -> NDArray[np.int64]:
    """Machines outlive a drop by their notice, and a ready one has run for a whole load time."""
    second_count = math.ceil(scenario.duration_s)
    changes = []
    for time_s, capacity in iterate_capacity_changes(pool):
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
