"""The provider_options of a region of static hosts."""

from collections import Counter

from spotmesh.config.base import Address, ConfigError, Name, Section, is_loopback, split_address
from spotmesh.config.document import convert_document
from spotmesh.config.service import ServiceConfig


class HostConfig(Section, frozen=True):
    address: Address
    """`spotmesh host` listens here, and its agent on the next port."""
    reservation_id: str
    """The reservation gives the host its zone, machine type and price."""

    @property
    def agent_address(self) -> str:
        host, _, port = self.address.rpartition(":")
        return f"{host}:{int(port) + 1}"


class StaticOptions(Section, frozen=True):
    hosts: dict[Name, HostConfig]


def read_hosts(config: ServiceConfig, region: str) -> dict[str, HostConfig]:
    region_config, source = config.regions[region], f"regions.{region}.provider_options"
    hosts = convert_document(region_config.provider_options, StaticOptions, source).hosts
    if region_config.get_machine_types():
        raise ConfigError(
            f"region {region} uses provider 'static', which sells only reservations; "
            "set spot_price and on_demand_price to null, and remove machine_types"
        )
    host_counts = Counter(host.reservation_id for host in hosts.values())
    replica_counts = Counter({item.reservation_id: item.replica_count for item in region_config.reservations})
    for reservation_id in host_counts | replica_counts:
        if host_counts[reservation_id] != replica_counts[reservation_id]:
            raise ConfigError(
                f"{source}.hosts has {host_counts[reservation_id]} hosts of reservation {reservation_id!r}, "
                f"but regions.{region}.reservations has a replica_count of {replica_counts[reservation_id]}"
            )
    addresses = Counter(address for host in hosts.values() for address in (host.address, host.agent_address))
    for address, count in addresses.items():
        if count > 1 or not 0 < split_address(address)[1] < 65536:
            raise ConfigError(f"{source}.hosts cannot use {address}; each host needs its port and the next")
        if config.security.tls is None and not is_loopback(address):
            raise ConfigError(f"{source}.hosts has {address}, outside loopback, which requires security.tls")
    return hosts
