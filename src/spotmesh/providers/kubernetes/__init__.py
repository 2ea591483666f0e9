"""The provider that runs each replica as a Pod. Controllers need the extra `spotmesh[kubernetes]`."""

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.base import CloudProvider
from spotmesh.providers.kubernetes.machine import discover_local_machine
from spotmesh.providers.kubernetes.options import read_type_options

__all__ = ["create_cloud_provider", "discover_local_machine"]


def create_cloud_provider(config: ServiceConfig, region: str) -> CloudProvider:
    options_by_type = read_type_options(config, region)
    try:
        from spotmesh.providers.kubernetes.client import KubernetesProvider
    except ModuleNotFoundError as error:
        raise ConfigError(
            f"provider 'kubernetes' needs the module {error.name}: install spotmesh[kubernetes]"
        ) from None
    return KubernetesProvider(config, region, options_by_type)
