"""The provider_options of an Azure region."""

from typing import Annotated, Literal

import msgspec

from spotmesh.config.base import ConfigError, Name, PositiveInt
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.options import read_options_by_type
from spotmesh.providers.vm_options import Url, VmOptions, require_tls

ResourceId = Annotated[
    str,
    msgspec.Meta(
        pattern=r"^/subscriptions(/[A-Za-z0-9._-]+){3}/providers/[Mm]icrosoft\.(?i:compute|keyvault|managedidentity|network)"
        r"(/[A-Za-z0-9._-]+){2,}\Z"
    ),
]
TYPE_KEYS = frozenset({"image_id", "vm_size", "os_disk_size_gb", "security_type", "secure_boot"})
REGIONAL_ZONE = "regional"
"""The zone of a machine that Azure may place anywhere in its location."""
DEFAULT_ENDPOINT_URL = "https://management.azure.com"


class AzureOptions(VmOptions, frozen=True, kw_only=True):
    subscription_id: Name
    resource_group: Name
    location: Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9]+\Z")]
    vm_size: Name
    image_id: ResourceId
    """A gallery image's version, or a managed image."""
    subnet_id: ResourceId
    identity_id: ResourceId
    """The user-assigned identity with which a machine reads its secrets and deletes itself."""
    vault_id: ResourceId
    ssh_public_key: Annotated[str, msgspec.Meta(pattern=r"^ssh-")]
    """Azure creates no Linux machine without a key or a password for its administrator."""
    os_disk_type: Literal["Premium_LRS", "StandardSSD_LRS", "Standard_LRS"] = "Premium_LRS"
    os_disk_size_gb: PositiveInt | None = None
    security_type: Literal["Standard", "TrustedLaunch"] = "TrustedLaunch"
    secure_boot: bool = False
    """Azure enables it by default, and an unsigned GPU driver then does not load."""
    endpoint_url: Url = DEFAULT_ENDPOINT_URL
    vault_url: Url | None = None
    prices_url: Url = "https://prices.azure.com/api/retail/prices"

    @property
    def group_id(self) -> str:
        return f"/subscriptions/{self.subscription_id}/resourceGroups/{self.resource_group}"

    def get_vault_url(self) -> str:
        return self.vault_url or f"https://{self.vault_id.rpartition('/')[2]}.vault.azure.net"


def read_type_options(config: ServiceConfig, region: str) -> dict[str, AzureOptions]:
    options_by_type = read_options_by_type(config, region, AzureOptions, TYPE_KEYS)
    require_tls(config, region)
    region_config, location = config.regions[region], next(iter(options_by_type.values())).location
    for zone in region_config.zones:
        if not zone.isdigit() and zone != REGIONAL_ZONE:
            message = f"regions.{region}.zones has {zone!r}; use a number such as '1', or {REGIONAL_ZONE!r}"
            raise ConfigError(message)
    for reservation in region_config.reservations:
        if reservation.reservation_id.lower().split("/")[-2:-1] != ["capacityreservationgroups"]:
            raise ConfigError(
                f"regions.{region}.reservations has {reservation.reservation_id!r}, "
                "which is not the resource ID of a capacity reservation group"
            )
    for name, item in config.regions.items():
        if name != region and item.provider == "azure" and item.provider_options.get("location") == location:
            raise ConfigError(
                f"regions {region} and {name} are both in {location}; "
                "merge them into one region with machine_types"
            )
    return options_by_type
