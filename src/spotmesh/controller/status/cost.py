"""The cost section of the status, at the providers' current prices."""

from collections.abc import Collection, Iterable
from functools import partial

from msgspec.structs import replace

from spotmesh.controller.observation.observer import Observer
from spotmesh.policy.billing import compute_on_demand_cost, summarize_supplies
from spotmesh.protocol.slots import Offering, SlotRecord
from spotmesh.protocol.status import CostStatus, SupplyStatus


def list_supplies(
    observer: Observer, regions: Collection[str], records: Iterable[SlotRecord]
) -> list[SupplyStatus]:
    now = observer.get_time()
    billed = [record for record in records if record.machine_id and record.offering.region in regions]
    ready = [
        (record.offering, observer.get_capacity_units(agent.report))
        for record in billed
        if (agent := observer.registry.get_agent(record))
        and agent.is_ready(now)
        and observer.is_usable(record)
    ]
    offerings = [record.offering for record in billed]
    return summarize_supplies(observer.config, regions, offerings, ready, partial(_get_price, observer))


def get_price_age_s(observer: Observer, regions: Iterable[str]) -> float | None:
    """Return the age of the oldest fetched price in use, or None if all are the configured ones."""
    times = [time for name in regions for time in observer.price_feeds[name].fetch_times.values()]
    return observer.get_time() - min(times) if times else None


def build_cost_status(observer: Observer, needed_replicas: float) -> CostStatus:
    config = observer.config
    supplies = list_supplies(observer, config.regions, observer.mirror.records.values())
    if config.overflow:
        usage, rated_streams = observer.overflow, config.replica.rated_streams
        unit_price = compute_on_demand_cost(
            replace(config, min_ready_replicas=0), 1, partial(_get_price, observer)
        )
        cost = usage.open_stream_count / rated_streams * config.overflow.price_ratio * unit_price
        supplies.append(SupplyStatus("overflow", "", 0, usage.stream_limit / rated_streams, cost))
    hourly_cost = sum(supply.hourly_cost for supply in supplies)
    on_demand_cost = compute_on_demand_cost(config, needed_replicas, partial(_get_price, observer))
    return CostStatus(
        hourly_cost=hourly_cost,
        on_demand_hourly_cost=on_demand_cost,
        savings=1 - hourly_cost / on_demand_cost if on_demand_cost and hourly_cost else None,
        max_hourly_cost=config.max_hourly_cost,
        price_age_s=get_price_age_s(observer, config.regions),
        supplies=supplies,
    )


def list_price_warnings(observer: Observer) -> list[str]:
    """An unreachable API has a warning of its own."""
    return [
        f"{name} keeps its previous prices: {feed.error}"
        for name, feed in observer.price_feeds.items()
        if feed.error and observer.markets[name].is_reachable
    ]


def list_overflow_warnings(observer: Observer) -> list[str]:
    overflow, limit = observer.config.overflow, observer.overflow.stream_limit
    if overflow is None or limit >= overflow.max_streams:
        return []
    return [f"some router can send only {limit} of {overflow.max_streams} streams to the overflow endpoint"]


def _get_price(observer: Observer, offering: Offering) -> float:
    return observer.price_feeds[offering.region].get_price(offering)
