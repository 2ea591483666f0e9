"""The figures and prices of a scenario's machine types."""

from msgspec.structs import replace

from spotmesh.protocol.slots import CapacityType
from spotmesh.sim.scenario.scaling import scale_count
from spotmesh.sim.scenario.schema import PriceSpec, PriceSteps, ReplicaSpec, Scenario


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
