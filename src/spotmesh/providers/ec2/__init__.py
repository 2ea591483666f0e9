"""The provider for Amazon EC2. It needs the extra `spotmesh[ec2]`, and has not run against AWS."""

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.base import CloudProvider
from spotmesh.providers.ec2.machine import discover_local_machine
from spotmesh.providers.ec2.options import read_options, read_type_options

__all__ = ["create_cloud_provider", "discover_local_machine"]


def create_cloud_provider(config: ServiceConfig, region: str) -> CloudProvider:
    options = read_options(config, region)
    try:
        from spotmesh.providers.ec2.client import Ec2Provider
    except ModuleNotFoundError as error:
        raise ConfigError(f"provider 'ec2' needs the module {error.name}: install spotmesh[ec2]") from None
    sibling_regions = {
        name
        for name, item in config.regions.items()
        if name != region and item.provider_options.get("aws_region") == options.aws_region
    }
    if sibling_regions and config.min_regions > 1:
        raise ConfigError(
            f"regions {region} and {min(sibling_regions)} are both in {options.aws_region}, which alone "
            f"could satisfy min_regions ({config.min_regions}); merge them into one region with machine_types"
        )
    return Ec2Provider(
        config.name, region, read_type_options(config, region), sibling_regions=sibling_regions
    )
