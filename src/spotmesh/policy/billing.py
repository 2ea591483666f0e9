"""What a set of machines costs, by source of capacity and by machine type."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

from spotmesh.config.service import FleetConfig
from spotmesh.protocol.slots import Offering, get_capacity_source
from spotmesh.protocol.status import SupplyStatus


def summarize_supplies(
    config: FleetConfig,
    regions: Iterable[str],
    billed: Iterable[Offering],
    ready: Iterable[tuple[Offering, float]],
    get_price: Callable[[Offering], float],
) -> list[SupplyStatus]:
    """Both have one item per machine of `regions`, `ready` with its units. Reservations are billed whole."""
    costs: dict[tuple[str, str], float] = {}
    for region in regions:
        for reservation in config.regions[region].reservations:
            key = "reserved", reservation.machine_type
            costs[key] = costs.get(key, 0.0) + reservation.replica_count * reservation.price
    counts: Counter[tuple[str, str]] = Counter()
    for offering, count in Counter(billed).items():
        key = get_capacity_source(offering), offering.machine_type
        counts[key] += count
        costs[key] = costs.get(key, 0.0) + count * get_price(offering)
    ready_units: defaultdict[tuple[str, str], float] = defaultdict(float)
    for offering, units in ready:
        ready_units[get_capacity_source(offering), offering.machine_type] += units
    return [SupplyStatus(*key, counts[key], ready_units[key], cost) for key, cost in sorted(costs.items())]


def compute_on_demand_cost(
    config: FleetConfig, needed_replicas: float, get_price: Callable[[Offering], float]
) -> float:
    """Return the hourly price of the demand or the floor, on each region's cheapest type, on average."""
    unit_prices, machine_prices = [], []
    for name, region in config.regions.items():
        prices = {
            machine_type: get_price(
                Offering(name, region.get_zones(machine_type)[0], "on-demand", machine_type)
            )
            for machine_type in region.get_machine_types()
        }
        if not prices:
            continue
        unit_prices.append(min(price / config.get_capacity_units(key) for key, price in prices.items()))
        machine_prices.append(min(prices.values()))
    if not unit_prices:
        return 0.0
    return max(
        needed_replicas * statistics.fmean(unit_prices),
        config.min_ready_replicas * statistics.fmean(machine_prices),
    )
