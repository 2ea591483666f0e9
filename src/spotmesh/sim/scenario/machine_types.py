"""The figures and prices of a scenario's machine types."""

import bisect
import math

from msgspec.structs import replace

from spotmesh.protocol.slots import CapacityType
from spotmesh.sim.scenario.scaling import scale_count
from spotmesh.sim.scenario.schema import PriceSpec, PriceSteps, RegionSpec, ReplicaSpec, Scenario


def get_replica_spec(scenario: Scenario, machine_type: str) -> ReplicaSpec:
    replica = scenario.replica
    if not machine_type:
        return replica
    spec = scenario.machine_types[machine_type]
    return replace(
        replica,
        rated_streams=scale_count(replica.rated_streams, spec.capacity),
        tokens_per_s=spec.tokens_per_s or replica.tokens_per_s,
        prefill_tokens_per_s=replica.prefill_tokens_per_s * spec.capacity,
        cache_tokens=scale_count(replica.cache_tokens, spec.capacity),
        kv_tokens=replica.kv_tokens and scale_count(replica.kv_tokens, spec.capacity),
    )


def get_price_steps(
    scenario: Scenario, region_name: str, machine_type: str, capacity_type: CapacityType
) -> PriceSteps:
    """Return (time_s, price per machine-hour) in order of time. The first step is at time 0."""
    region = scenario.regions[region_name]
    if machine_type:
        prices = region.machine_types.get(machine_type, PriceSpec())
        capacity = scenario.machine_types[machine_type].capacity
    else:
        prices, capacity = PriceSpec(spot_price_changes=region.spot_price_changes), 1.0
    if capacity_type == "on-demand":
        return [(0.0, prices.on_demand_price or capacity * region.on_demand_price)]
    changes = sorted(prices.spot_price_changes, key=lambda step: step[0])
    return [(0.0, prices.spot_price or capacity * region.spot_price), *changes]


def get_price(steps: PriceSteps, time_s: float) -> float:
    return steps[max(bisect.bisect_right(steps, time_s, key=lambda step: step[0]) - 1, 0)][1]


def compute_charge(steps: PriceSteps, start_s: float, end_s: float) -> float:
    """Return the bill for one machine from start_s to end_s. Nothing is billed before time 0."""
    next_times_s = [*(time_s for time_s, _ in steps[1:]), math.inf]
    return sum(
        price * max(min(end_s, next_time_s) - max(start_s, time_s), 0.0) / 3600
        for (time_s, price), next_time_s in zip(steps, next_times_s, strict=True)
    )


def compute_reservation_charge(region: RegionSpec, start_s: float, end_s: float) -> float:
    """A reservation is billed at the region's first spot price, whether or not it is used."""
    return region.reserved_capacity * compute_charge([(0.0, region.spot_price)], start_s, end_s)
