"""The provider for machines that the user owns. A launch starts an agent on a free host, which runs
`spotmesh host`, and a termination stops that process. The host itself is never started or stopped.
"""

from spotmesh.config.service import ServiceConfig
from spotmesh.providers.base import CloudProvider
from spotmesh.providers.static.client import StaticProvider
from spotmesh.providers.static.machine import discover_local_machine
from spotmesh.providers.static.options import read_hosts
from spotmesh.runtime.credentials import load_credentials

__all__ = ["create_cloud_provider", "discover_local_machine"]


def create_cloud_provider(config: ServiceConfig, region: str) -> CloudProvider:
    return StaticProvider(read_hosts(config, region), load_credentials(config.security))
