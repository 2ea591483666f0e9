"""The provider_options of an EC2 region."""

from typing import Annotated

import msgspec

from spotmesh.config.base import Address, ConfigError, Name, PositiveFloat, Section
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.options import read_options_by_type

# These values reach a systemd command line, in which `%` and `$` are special even inside quotes.
AbsolutePath = Annotated[str, msgspec.Meta(pattern=r"^(/[A-Za-z0-9._-]+)+\Z")]
Url = Annotated[str, msgspec.Meta(pattern=r"^https?://[A-Za-z0-9.:/_-]+\Z")]
TYPE_KEYS = frozenset({"image_id", "instance_type"})


class Ec2Options(Section, frozen=True, kw_only=True):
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
    python_executable: AbsolutePath = "/opt/spotmesh/bin/python"
    user: Name = "spotmesh"
    agent_port: Annotated[int, msgspec.Meta(gt=0, lt=65536)] = 7100
    timeout_s: PositiveFloat = 15.0
    endpoint_url: Url | None = None
    ssm_endpoint_url: Url | None = None
    metadata_address: Address = "169.254.169.254:80"


def read_type_options(config: ServiceConfig, region: str) -> dict[str, Ec2Options]:
    options_by_type = read_options_by_type(config, region, Ec2Options, TYPE_KEYS)
    for zone in config.regions[region].zones:
        if any(zone not in options.subnet_ids for options in options_by_type.values()):
            raise ConfigError(f"regions.{region}.provider_options.subnet_ids has no subnet for zone {zone}")
    if config.security.tls is None:
        raise ConfigError(f"region {region} uses provider 'ec2', which requires security.tls")
    return options_by_type


def read_options(config: ServiceConfig, region: str) -> Ec2Options:
    """Return the options of the region's first machine type. Only TYPE_KEYS differ between types."""
    return next(iter(read_type_options(config, region).values()))
