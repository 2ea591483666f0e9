"""The provider for Amazon EC2. It needs the extra `spotmesh[ec2]`, and has not run against AWS."""

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.base import CloudProvider
from spotmesh.providers.ec2.machine import discover_local_machine
from spotmesh.providers.ec2.options import read_type_options
from spotmesh.providers.options import find_sibling_regions

__all__ = ["create_cloud_provider", "discover_local_machine"]


def create_cloud_provider(config: ServiceConfig, region: str) -> CloudProvider:
    options_by_type = read_type_options(config, region)
    try:
        from spotmesh.providers.ec2.client import Ec2Provider
    except ModuleNotFoundError as error:
        raise ConfigError(f"provider 'ec2' needs the module {error.name}: install spotmesh[ec2]") from None
    sibling_regions = find_sibling_regions(
        config, region, lambda item: item.provider_options.get("aws_region")
    )
    return Ec2Provider(config.name, region, options_by_type, sibling_regions=sibling_regions)
