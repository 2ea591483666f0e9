"""Keeps the fleet within max_hourly_cost. The floor is exempt, with its reserve for the loss of a cloud."""

import math
from collections.abc import Iterable, Set

from msgspec.structs import replace

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Launch, Overflow, Replica
from spotmesh.policy.billing import compute_on_demand_cost
from spotmesh.policy.draft import FleetDraft
from spotmesh.policy.floor import can_remove_replica
from spotmesh.policy.precedence import Guarantee
from spotmesh.policy.requirements import FleetRequirements
from spotmesh.policy.topology import Topology

OVERFLOW_STEP_COUNT = 20
"""The overflow's limit changes in this many steps, because each change is stored and resizes the headroom."""


def compute_spare_budget(
    config: FleetConfig,
    topology: Topology,
    refusing_pools: Set[int],
    replicas: Iterable[Replica],
    launches: Iterable[Launch],
) -> float:
    """Return Plan.spare_budget. Machines cost less, so go first. Most probes are refused, so none counts."""
    if config.max_hourly_cost is None:
        return math.inf
    prices = dict(zip(topology.offerings, topology.prices, strict=True))
    probed = {topology.offerings[pool] for pool in refusing_pools}
    cost = config.reserved_hourly_cost
    cost += sum(
        item.price_share * prices[item.offering]
        for item in replicas
        if item.state != "launching" or item.offering not in probed
    )
    cost += sum(item.count * prices[item.offering] for item in launches if item.offering not in probed)
    unit_price = compute_on_demand_cost(replace(config, min_ready_replicas=0), 1, prices.__getitem__)
    return max(config.max_hourly_cost - cost, 0.0) / unit_price if unit_price else math.inf


def get_affordable_share(config: FleetConfig, overflow: Overflow, spare_budget: float) -> float:
    """Return the share of overflow.stream_count that `spare_budget` pays for."""
    cost = overflow.price_ratio * overflow.stream_count / config.replica.rated_streams
    if cost <= spare_budget:
        return 1.0
    return math.floor(OVERFLOW_STEP_COUNT * spare_budget / cost) / OVERFLOW_STEP_COUNT


def is_budget_binding(draft: FleetDraft, pools: Iterable[int]) -> bool:
    """Return whether one of `pools` would sell a machine that the budget does not allow."""
    return any(draft.is_selling(pool) and not draft.is_affordable(pool) for pool in pools)


def retire_over_budget(draft: FleetDraft, requirements: FleetRequirements, max_count: int) -> None:
    """Retire fallback replicas, then those with the highest price per unit, until the ready ones fit.

    Loading replicas count once they are ready, so that a cheaper successor serves before its predecessor
    stops.
    """
    topology = draft.topology
    cost = sum(len(items) * price for items, price in zip(draft.ready_replicas, topology.prices, strict=True))
    if cost <= draft.budget:
        return
    pools = range(len(topology.prices))
    for pool in sorted(pools, key=lambda pool: (topology.is_base[pool], -topology.get_unit_price(pool))):
        region = topology.region_by_pool[pool]
        while (
            cost > draft.budget
            and len(draft.retirements) < max_count
            and topology.prices[pool]
            and draft.ready_replicas[pool]
            and can_remove_replica(requirements.floor, draft.ready.by_region, region)
            and not requirements.is_needed_by_floor(draft, pool)
        ):
            draft.retire_ready(pool, "the fleet costs more than max_hourly_cost", Guarantee.FLOOR)
            cost -= topology.prices[pool]
