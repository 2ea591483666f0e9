"""The provider_options of a Compute Engine region."""

import re
from typing import Annotated

import msgspec

from spotmesh.config.base import ConfigError, PositiveInt
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.options import read_options_by_type
from spotmesh.providers.vm_options import VmOptions, require_tls

DEFAULT_NOTICE_S = 30
"""From the shutdown signal of a spot instance to the end of its power."""
EXTENDED_NOTICE_S = 120
"""An instance can request a notice this long before the shutdown signal."""
TYPE_KEYS = frozenset({"accelerators", "disk_size_gb", "disk_type", "image", "machine_type"})

_NAME = r"[a-z](?:[-a-z0-9]{0,61}[a-z0-9])?"
_PROJECT = r"[a-z0-9][-a-z0-9.:]*"
ResourceName = Annotated[str, msgspec.Meta(pattern=rf"^{_NAME}\Z")]


class GceOptions(VmOptions, frozen=True, kw_only=True):
    project: Annotated[str, msgspec.Meta(pattern=rf"^{_PROJECT}\Z")]
    machine_type: ResourceName
    image: Annotated[str, msgspec.Meta(pattern=rf"^projects/{_PROJECT}/global/images/(family/)?{_NAME}\Z")]
    subnetwork: Annotated[
        str, msgspec.Meta(pattern=rf"^projects/{_PROJECT}/regions/{_NAME}/subnetworks/{_NAME}\Z")
    ]
    service_account: Annotated[str, msgspec.Meta(pattern=r"^[-a-z0-9]+@[-a-z0-9.]+\Z")]
    secret_prefix: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_-]+\Z", max_length=200)]
    """An instance finds its configuration and secrets in Secret Manager, under IDs with this prefix."""
    accelerators: dict[ResourceName, PositiveInt] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    """Counts by accelerator type, for machine types that include no GPU."""
    disk_size_gb: PositiveInt | None = None
    disk_type: ResourceName | None = None
    network_tags: tuple[ResourceName, ...] = ()
    bound_reservation_ids: tuple[str, ...] = ()
    """The reservations whose instances need the provisioning model RESERVATION_BOUND."""
    endpoint_url: Annotated[str, msgspec.Meta(pattern=r"^https?://([A-Za-z0-9.:/_-]|\{api\})+\Z")] = (
        "https://{api}.googleapis.com"
    )

    @property
    def gce_region(self) -> str:
        return self.subnetwork.split("/")[3]

    def get_api_url(self, api_name: str) -> str:
        return self.endpoint_url.replace("{api}", api_name).rstrip("/")


def get_gce_region(zone: str) -> str:
    return zone.rpartition("-")[0]


def get_reservation_path(project: str, zone: str, reservation_id: str) -> str:
    """reservation_id is NAME, or projects/OWNER/reservations/NAME if another project shares it."""
    owner, _, name = reservation_id.rpartition("/reservations/")
    return f"{owner or f'projects/{project}'}/zones/{zone}/reservations/{name}"


def read_type_options(config: ServiceConfig, region: str) -> dict[str, GceOptions]:
    options_by_type = read_options_by_type(config, region, GceOptions, TYPE_KEYS)
    region_config, source = config.regions[region], f"regions.{region}"
    gce_region = next(iter(options_by_type.values())).gce_region
    for zone in region_config.zones:
        if get_gce_region(zone) != gce_region:
            raise ConfigError(f"{source}.zones has {zone}, but its subnetwork is in {gce_region}")
    for reservation in region_config.reservations:
        if not re.fullmatch(rf"(projects/{_PROJECT}/reservations/)?{_NAME}", reservation.reservation_id):
            raise ConfigError(
                f"{source}.reservations has {reservation.reservation_id!r}; "
                "expected NAME or projects/PROJECT/reservations/NAME"
            )
    if region_config.notice_s > DEFAULT_NOTICE_S and region_config.notice_s != EXTENDED_NOTICE_S:
        raise ConfigError(
            f"{source}.notice_s is {region_config.notice_s:g}; Compute Engine gives up to "
            f"{DEFAULT_NOTICE_S} s, or {EXTENDED_NOTICE_S} s on request"
        )
    require_tls(config, region)
    return options_by_type
