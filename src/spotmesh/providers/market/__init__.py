"""The provider for the simulated markets of `spotmesh up` and `spotmesh market`."""

import os

from spotmesh.config.base import Address, ConfigError, Section
from spotmesh.config.document import convert_document
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.base import CloudProvider
from spotmesh.providers.market.machine import MarketMachine, fetch_identity
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import require_tls_outside_loopback

__all__ = ["MarketMachine", "create_cloud_provider", "discover_local_machine", "read_options"]

MACHINE_ID_VARIABLE = "SPOTMESH_MACHINE_ID"


class MarketOptions(Section, frozen=True):
    address: Address


def read_options(config: ServiceConfig, region: str) -> MarketOptions:
    options = config.regions[region].provider_options
    return convert_document(options, MarketOptions, f"regions.{region}.provider_options")


def create_cloud_provider(config: ServiceConfig, region: str) -> CloudProvider:
    from spotmesh.providers.market.client import MarketProvider  # Replicas do not import aiohttp.

    address, credentials = read_options(config, region).address, load_credentials(config.security)
    require_tls_outside_loopback(address, credentials)
    return MarketProvider(address, config.name, credentials)


async def discover_local_machine(config: ServiceConfig, region: str) -> MarketMachine:
    """A market's machines are processes on its own host, so the agent listens on that host."""
    address, credentials = read_options(config, region).address, load_credentials(config.security)
    require_tls_outside_loopback(address, credentials)
    machine_id = os.environ.get(MACHINE_ID_VARIABLE)
    if not machine_id:
        raise ConfigError(
            f"{MACHINE_ID_VARIABLE} is not set; in region {region} the market starts the agents"
        )
    identity = await fetch_identity(address, machine_id, credentials)
    return MarketMachine(address, identity, f"{address.rpartition(':')[0]}:0", credentials)
