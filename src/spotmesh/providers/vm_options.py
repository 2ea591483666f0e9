"""The provider_options that every cloud of virtual machines has."""

from typing import Annotated

import msgspec

from spotmesh.config.base import Address, ConfigError, Name, PositiveFloat, Section
from spotmesh.config.service import ServiceConfig

# These values reach a systemd command line, in which `%` and `$` are special even inside quotes.
AbsolutePath = Annotated[str, msgspec.Meta(pattern=r"^(/[A-Za-z0-9._-]+)+\Z")]
Url = Annotated[str, msgspec.Meta(pattern=r"^https?://[A-Za-z0-9.:/_-]+\Z")]


class VmOptions(Section, frozen=True, kw_only=True):
    python_executable: AbsolutePath = "/opt/spotmesh/bin/python"
    user: Name = "spotmesh"
    agent_port: Annotated[int, msgspec.Meta(gt=0, lt=65536)] = 7100
    timeout_s: PositiveFloat = 15.0
    metadata_address: Address = "169.254.169.254:80"


def require_tls(config: ServiceConfig, region: str) -> None:
    if config.security.tls is None:
        provider = config.regions[region].provider
        raise ConfigError(f"region {region} uses provider {provider!r}, which requires security.tls")
