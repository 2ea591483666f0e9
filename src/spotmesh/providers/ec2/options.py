"""The provider_options of an EC2 region."""

from typing import Annotated

import msgspec

from spotmesh.config.base import ConfigError, Name
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.options import read_options_by_type
from spotmesh.providers.vm_options import AbsolutePath, Url, VmOptions, require_tls

TYPE_KEYS = frozenset({"image_id", "instance_type"})


class Ec2Options(VmOptions, frozen=True, kw_only=True):
    aws_region: Name
    image_id: Name
    instance_type: Name
    subnet_ids: dict[str, Name]
    """By availability zone. The region's `zones` are availability zone names."""
    security_group_ids: Annotated[list[Name], msgspec.Meta(min_length=1)]
    instance_profile: Annotated[str, msgspec.Meta(min_length=1)]
    parameter_path: AbsolutePath
    """The SSM Parameter Store path under which a machine finds its configuration and secrets."""
    capacity_block_ids: tuple[Name, ...] = ()
    """The reservations that are Capacity Blocks, which EC2 sells in a market of their own."""
    endpoint_url: Url | None = None
    ssm_endpoint_url: Url | None = None


def read_type_options(config: ServiceConfig, region: str) -> dict[str, Ec2Options]:
    options_by_type = read_options_by_type(config, region, Ec2Options, TYPE_KEYS)
    for zone in config.regions[region].zones:
        if any(zone not in options.subnet_ids for options in options_by_type.values()):
            raise ConfigError(f"regions.{region}.provider_options.subnet_ids has no subnet for zone {zone}")
    require_tls(config, region)
    return options_by_type


def read_options(config: ServiceConfig, region: str) -> Ec2Options:
    """Return the options of the region's first machine type. Only TYPE_KEYS differ between types."""
    return next(iter(read_type_options(config, region).values()))
