"""The provider for Azure virtual machines. It needs `spotmesh[azure]`, and has not run against Azure."""

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.azure.machine import discover_local_machine
from spotmesh.providers.azure.options import read_type_options
from spotmesh.providers.base import CloudProvider

__all__ = ["create_cloud_provider", "discover_local_machine"]


def create_cloud_provider(config: ServiceConfig, region: str) -> CloudProvider:
    options_by_type = read_type_options(config, region)
    try:
        from spotmesh.providers.azure.client import AzureProvider
    except ModuleNotFoundError as error:
        message = f"provider 'azure' needs the module {error.name}: install spotmesh[azure]"
        raise ConfigError(message) from None
    return AzureProvider(config.name, region, config.regions[region].zones, options_by_type)
