"""What `spotmesh validate` checks beyond the schema, and the plan that it prints."""

import asyncio
import math
import os
import time
from collections import Counter
from datetime import datetime
from functools import partial
from zoneinfo import ZoneInfo

import msgspec
from rich.console import Console
from rich.table import Column, Table

from spotmesh.cli.supply_table import build_supply_table
from spotmesh.config.router import SIZED_CONVERSATION_STREAMS_PER_WORKER, SIZED_STREAMS_PER_WORKER
from spotmesh.config.service import FleetConfig, ServiceConfig
from spotmesh.policy.base import Overflow, Plan, Snapshot
from spotmesh.policy.billing import compute_on_demand_cost, summarize_supplies
from spotmesh.policy.factory import create_policy
from spotmesh.policy.topology import get_configured_price, list_offerings
from spotmesh.providers.base import load_provider_module
from spotmesh.router.auth.api_keys import check_geographies, load_api_keys
from spotmesh.runtime.certificate_checks import check_certificate
from spotmesh.runtime.credentials import read_secrets
from spotmesh.runtime.loaded_certificate import read_certificate_files


async def _check_provider_options(config: ServiceConfig) -> None:
    for name, region in config.regions.items():
        await load_provider_module(region.provider).create_cloud_provider(config, name).close()


def _check_client_port_certificates(config: ServiceConfig) -> None:
    """Skip a router whose key_file this user cannot read, because only its own host needs it."""
    for name, router in config.routers.items():
        if router.tls and os.access(router.tls.key_file, os.R_OK):
            check_certificate(read_certificate_files(router.tls), f"routers.{name}.tls.certificate_file")


def check_service(config: ServiceConfig) -> None:
    """Raise ConfigError if a shared secret or a provider's options are unusable. Makes no network call."""
    read_secrets(config.security.cluster_token_file)
    if config.security.tls:
        check_certificate(read_certificate_files(config.security.tls), "security.tls.certificate_file")
    _check_client_port_certificates(config)
    read_secrets(config.security.admin_token_file)
    check_geographies(load_api_keys(config.security.api_keys_file).values(), config)
    asyncio.run(_check_provider_options(config))


def find_warnings(config: FleetConfig, plan: Plan, capacity: float, hourly_cost: float) -> list[str]:
    """`capacity` and `hourly_cost` are those of the planned fleet."""
    warnings = []
    if len({region.cloud for region in config.regions.values()}) == 1:
        warnings.append("all regions are in one cloud, so min_ready_replicas cannot survive its loss")
    if capacity < plan.needed_replicas:
        warnings.append(f"the plan would refuse {1 - capacity / plan.needed_replicas:.0%} of the demand")
    if config.max_hourly_cost is not None and hourly_cost > config.max_hourly_cost:
        warnings.append(f"the floor and the reservations exceed max_hourly_cost ({config.max_hourly_cost:g})")
    if plan.unaffordable_replicas:
        warnings.append(f"max_hourly_cost withholds {plan.unaffordable_replicas:g} replicas of the target")
    sold_types = {name for region in config.regions.values() for name in region.machine_types}
    sold_types |= {item.machine_type for region in config.regions.values() for item in region.reservations}
    warnings += [
        f"no region lists machine_types.{name}" for name in config.machine_types if name not in sold_types
    ]
    if plan.target_replicas >= config.max_replicas:
        warnings.append(f"max_replicas ({config.max_replicas}) leaves no room for replacements or rollouts")
    for name, region in config.regions.items():
        if any(item.spot_price >= item.on_demand_price for item in region.get_machine_types().values()):
            warnings.append(f"regions.{name}.spot_price is not below its on_demand_price")
    return warnings


def print_priced_plan(config: ServiceConfig, stream_count: int | None) -> None:
    """Print what the policy would launch into an empty fleet if every market had capacity."""
    if stream_count is not None:
        config = msgspec.structs.replace(config, initial_replicas=stream_count / config.replica.rated_streams)
    overflow = Overflow(config.overflow.max_streams, config.overflow.price_ratio) if config.overflow else None
    snapshot = Snapshot(time.time(), [], None, [], frozenset(), config.max_replicas, overflow=overflow)
    plan = create_policy(config, seed=0).plan(snapshot)
    offerings = [launch.offering for launch in plan.launches for _ in range(launch.count)]
    get_price = partial(get_configured_price, config)

    numeric_columns = (Column(title, justify="right") for title in ("spot", "on-demand", "cost/h"))
    table = Table("region", "cloud", *numeric_columns, box=None, pad_edge=False)
    for name, region in config.regions.items():
        local = [offering for offering in offerings if offering.region == name]
        counts = Counter(offering.capacity_type for offering in local)
        cost = sum(item.hourly_cost for item in summarize_supplies(config, [name], local, [], get_price))
        table.add_row(name, region.cloud, str(counts["spot"]), str(counts["on-demand"]), f"{cost:,.2f}")

    ready = [(offering, config.get_capacity_units(offering.machine_type)) for offering in offerings]
    supplies = summarize_supplies(config, config.regions, offerings, ready, get_price)
    total_cost = sum(supply.hourly_cost for supply in supplies)
    baseline_count = max(plan.needed_replicas, config.min_ready_replicas)
    baseline_cost = compute_on_demand_cost(config, plan.needed_replicas, get_price)
    max_cost = config.max_replicas * max(map(get_price, list_offerings(config))) + config.reserved_hourly_cost
    planned_stream_count = plan.needed_replicas * config.replica.rated_streams
    console = Console(markup=False, highlight=False, soft_wrap=True)
    console.print(
        f"Policy {config.policy.name}, for {planned_stream_count:,.0f} streams "
        f"({plan.needed_replicas:,.1f} replicas at rated load):"
    )
    console.print(table)
    console.print("", build_supply_table(supplies))
    console.print(f"\nPlan: {len(offerings):,} replicas, {total_cost:,.2f} per hour.")
    console.print(f"On-demand without spares: {baseline_count:,.1f} replicas, {baseline_cost:,.2f} per hour.")
    capacity = sum(supply.ready_capacity for supply in supplies)
    if baseline_cost and capacity >= plan.needed_replicas:
        console.print(f"Saving against that: {1 - total_cost / baseline_cost:.0%}.")
    console.print(
        f"Upper bound: {config.max_replicas:,} on-demand replicas (max_replicas), {max_cost:,.2f} per hour."
    )
    if overflow:
        console.print(f"Overflow: up to {overflow.stream_count:,} streams, billed by use, replace headroom.")
    for name, schedule in config.schedules.items():
        start = schedule.find_start_after(snapshot.now)
        start_text = (
            datetime.fromtimestamp(start, ZoneInfo(schedule.time_zone)).isoformat() if start else "never"
        )
        console.print(f"Schedule {name}: {schedule.replicas:g} replicas, next start {start_text}.")
    worker_count = sum(router.worker_count for router in config.routers.values())
    needed_count = max(1, math.ceil(planned_stream_count / SIZED_STREAMS_PER_WORKER))
    conversation_count = max(1, math.ceil(planned_stream_count / SIZED_CONVERSATION_STREAMS_PER_WORKER))
    console.print(
        f"Router workers: {worker_count:,}, and {needed_count:,} needed at {SIZED_STREAMS_PER_WORKER:,} "
        f"streams each. With conversations, plan {conversation_count:,}."
    )
    warnings = find_warnings(config, plan, capacity, total_cost)
    if worker_count < needed_count:
        warnings.append(f"raise routers.*.worker_count to {needed_count:,} in all, or stalls lengthen gaps")
    for warning in warnings:
        console.print(f"warning: {warning}")
