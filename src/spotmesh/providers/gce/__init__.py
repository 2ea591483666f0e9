"""The provider for Google Compute Engine. Controllers need the extra `spotmesh[gce]`."""

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.base import CloudProvider
from spotmesh.providers.gce.machine import discover_local_machine
from spotmesh.providers.gce.options import get_gce_region, read_type_options
from spotmesh.providers.options import find_sibling_regions

__all__ = ["create_cloud_provider", "discover_local_machine"]


def create_cloud_provider(config: ServiceConfig, region: str) -> CloudProvider:
    options_by_type = read_type_options(config, region)
    try:
        from spotmesh.providers.gce.api import GoogleApi
        from spotmesh.providers.gce.client import GceProvider
    except ModuleNotFoundError as error:
        raise ConfigError(f"provider 'gce' needs the module {error.name}: install spotmesh[gce]") from None
    sibling_regions = find_sibling_regions(config, region, lambda item: get_gce_region(item.zones[0]))
    api = GoogleApi(next(iter(options_by_type.values())))
    return GceProvider(config, region, options_by_type, api, sibling_regions)
