"""The provider_options of an EC2 region."""

from typing import Annotated

import msgspec

from spotmesh.config.base import Address, ConfigError, Name, PositiveFloat, Section
from spotmesh.config.document import convert_document
from spotmesh.config.service import ServiceConfig

# These values reach a systemd command line, in which `%` and `$` are special even inside quotes.
AbsolutePath = Annotated[str, msgspec.Meta(pattern=r"^(/[A-Za-z0-9._-]+)+\Z")]
Url = Annotated[str, msgspec.Meta(pattern=r"^https?://[A-Za-z0-9.:/_-]+\Z")]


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
    python_executable: AbsolutePath = "/opt/spotmesh/bin/python"
    user: Name = "spotmesh"
    agent_port: Annotated[int, msgspec.Meta(gt=0, lt=65536)] = 7100
    timeout_s: PositiveFloat = 15.0
    endpoint_url: Url | None = None
    ssm_endpoint_url: Url | None = None
    metadata_address: Address = "169.254.169.254:80"


def read_options(config: ServiceConfig, region: str) -> Ec2Options:
    source = f"regions.{region}.provider_options"
    options = convert_document(config.regions[region].provider_options, Ec2Options, source)
    for zone in config.regions[region].zones:
        if zone not in options.subnet_ids:
            raise ConfigError(f"{source}.subnet_ids has no subnet for zone {zone}")
    if config.security.tls is None:
        raise ConfigError(f"region {region} uses provider 'ec2', which requires security.tls")
    return options
