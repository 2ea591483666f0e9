"""What `spotmesh validate` checks beyond the schema, and the plan that it prints."""

import asyncio
import contextlib
import os
import ssl
import time
from collections import Counter

import msgspec
from rich.console import Console
from rich.table import Column, Table

from spotmesh.config.base import ConfigError
from spotmesh.config.service import FleetConfig, ServiceConfig
from spotmesh.policy.base import Snapshot
from spotmesh.policy.factory import create_policy
from spotmesh.providers.base import load_provider_module
from spotmesh.router.auth.api_keys import load_api_keys
from spotmesh.runtime.admin import read_chain_expiry_time
from spotmesh.runtime.credentials import (
    INTERNAL_SERVER_NAME,
    Credentials,
    create_tls_context,
    load_credentials,
    read_secrets,
)


async def _check_provider_options(config: ServiceConfig) -> None:
    for name, region in config.regions.items():
        await load_provider_module(region.provider).create_cloud_provider(config, name).close()


def _check_tls_handshake(credentials: Credentials) -> None:
    """Connect the node's two contexts in memory, which verifies its certificate as its peers will."""
    if credentials.client_context is None or credentials.server_context is None:
        return
    client_input, server_input = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = credentials.client_context.wrap_bio(
        client_input, server_input, server_hostname=INTERNAL_SERVER_NAME
    )
    server = credentials.server_context.wrap_bio(server_input, client_input, server_side=True)
    try:
        # A HelloRetryRequest adds a third round trip.
        for endpoint in [client, server] * 3:
            with contextlib.suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
    except ssl.SSLError as error:
        raise ConfigError(f"peers would refuse security.tls.certificate_file: {error}") from None


def _check_client_port_certificates(config: ServiceConfig) -> None:
    """Skip a router whose key_file this user cannot read, because only its own host needs it."""
    for name, router in config.routers.items():
        if router.tls and os.access(router.tls.key_file, os.R_OK):
            create_tls_context(router.tls, is_server=True)
            if read_chain_expiry_time(router.tls.certificate_file) < time.time():
                raise ConfigError(f"routers.{name}.tls.certificate_file has expired")


def check_service(config: ServiceConfig) -> None:
    """Raise ConfigError if a shared secret or a provider's options are unusable. Makes no network call."""
    _check_tls_handshake(load_credentials(config.security))
    _check_client_port_certificates(config)
    read_secrets(config.security.admin_token_file)
    load_api_keys(config.security.api_keys_file)
    asyncio.run(_check_provider_options(config))


def find_warnings(config: FleetConfig, target_replicas: int) -> list[str]:
    warnings = []
    if len({region.cloud for region in config.regions.values()}) == 1:
        warnings.append("all regions are in one cloud, so min_ready_replicas cannot survive its loss")
    if target_replicas >= config.max_replicas:
        warnings.append(f"max_replicas ({config.max_replicas}) leaves no room for replacements or rollouts")
    for name, region in config.regions.items():
        if any(item.spot_price >= item.on_demand_price for item in region.get_machine_types().values()):
            warnings.append(f"regions.{name}.spot_price is not below its on_demand_price")
    return warnings


def print_priced_plan(config: FleetConfig, stream_count: int | None) -> None:
    """Print what the policy would launch into an empty fleet if every market had capacity."""
    if stream_count is not None:
        config = msgspec.structs.replace(config, initial_replicas=stream_count / config.replica.rated_streams)
    snapshot = Snapshot(time.time(), [], None, [], frozenset(), config.max_replicas)
    plan = create_policy(config, seed=0).plan(snapshot)
    counts: Counter[tuple[str, str]] = Counter()
    for launch in plan.launches:
        counts[launch.offering.region, launch.offering.capacity_type] += launch.count

    numeric_columns = (Column(title, justify="right") for title in ("spot", "on-demand", "cost/h"))
    table = Table("region", "cloud", *numeric_columns, box=None, pad_edge=False)
    total_cost = 0.0
    for name, region in config.regions.items():
        spot_count, on_demand_count = counts[name, "spot"], counts[name, "on-demand"]
        cost = spot_count * region.get_price("", "spot") + on_demand_count * region.get_price("", "on-demand")
        total_cost += cost
        table.add_row(name, region.cloud, str(spot_count), str(on_demand_count), f"{cost:,.2f}")

    prices = [region.get_price("", "on-demand") for region in config.regions.values()]
    baseline_count = max(plan.needed_replicas, config.min_ready_replicas)
    planned_stream_count = plan.needed_replicas * config.replica.rated_streams
    console = Console(markup=False, highlight=False, soft_wrap=True)
    console.print(
        f"Policy {config.policy.name}, for {planned_stream_count:,.0f} streams "
        f"({plan.needed_replicas:,.1f} replicas at rated load):"
    )
    console.print(table)
    console.print(f"\nPlan: {counts.total():,} replicas, {total_cost:,.2f} per hour.")
    console.print(
        f"On-demand without spares: {baseline_count:,.1f} replicas, "
        f"{baseline_count * sum(prices) / len(prices):,.2f} per hour."
    )
    console.print(
        f"Upper bound: {config.max_replicas:,} on-demand replicas (max_replicas), "
        f"{config.max_replicas * max(prices):,.2f} per hour."
    )
    for warning in find_warnings(config, plan.target_replicas):
        console.print(f"warning: {warning}")
