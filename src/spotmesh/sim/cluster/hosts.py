"""Which host runs which processes: a hosts file, or the default placement on one machine."""

import socket
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import replace

from spotmesh.config.base import ConfigError, Name, PositiveInt, Section
from spotmesh.config.document import convert_document, read_document
from spotmesh.config.service import FleetConfig
from spotmesh.sim.cluster.ports import LOOPBACK_HOST, MAX_HOST_PORT
from spotmesh.sim.cluster.settings import HarnessSettings
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.events import PartitionEvent
from spotmesh.sim.scenario.targets import list_regions, resolve_whole_regions

LOCAL_HOST_NAME = "local"
CONTROLLER_COUNT = 3
SMALL_FLEET_REPLICAS = 50
"""Below this, a run has two ledger servers and three control store members instead of three and five."""


class Host(Section, frozen=True):
    """Each list has one region per process: the region in which that process counts as running.

    Except in markets and replicas, a geography stands for its first region.
    """

    address: str
    markets: tuple[Name, ...] = ()
    replicas: tuple[Name, ...] = ()
    """A market's replicas are divided evenly between its own host and the hosts that list it here."""
    routers: tuple[Name, ...] = ()
    controllers: tuple[Name, ...] = ()
    ledgers: tuple[Name, ...] = ()
    store_members: tuple[Name, ...] = ()
    ledger_store_members: tuple[Name, ...] = ()
    ledger_shards: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] | None = None
    """The indexes of the shards that each get these ledgers and ledger_store_members. By default, all do."""
    workers_per_router: PositiveInt | None = None
    """By default, the offered load decides."""

    def list_shards(self, shard_count: int) -> Sequence[int]:
        return range(shard_count) if self.ledger_shards is None else sorted(set(self.ledger_shards))


class HostsFile(Section, frozen=True):
    hosts: dict[Name, Host]
    first_port: Annotated[int, msgspec.Meta(ge=1024, le=MAX_HOST_PORT)] = 7000


PROCESS_FIELDS = (
    "markets",
    "routers",
    "controllers",
    "ledgers",
    "store_members",
    "ledger_store_members",
)


def load_hosts(path: Path, scenario: Scenario) -> HostsFile:
    """Return the validated file, with each address resolved to an IPv4 address."""
    return _resolve_hosts(path, convert_document(read_document(path), HostsFile, path), scenario)


def load_local_host(path: Path, scenario: Scenario, default_host: Host) -> Host:
    """Return the only host of a file, with default_host's processes for the roles that it leaves out."""
    hosts = convert_document(read_document(path), HostsFile, path).hosts
    if [host.address for host in hosts.values()] != [LOOPBACK_HOST]:
        raise ConfigError(
            f"{path}: without --host, --start-time and --secrets, expected one host at {LOOPBACK_HOST}"
        )
    ((name, host),) = hosts.items()
    defaults = {field: getattr(default_host, field) for field in PROCESS_FIELDS if not getattr(host, field)}
    return _resolve_hosts(path, HostsFile({name: replace(host, **defaults)}), scenario).hosts[name]


def _resolve_hosts(path: Path, hosts_file: HostsFile, scenario: Scenario) -> HostsFile:
    regions = {spec.geography: name for name, spec in reversed(scenario.regions.items())}
    regions |= {name: name for name in scenario.regions}

    def resolve_geographies(host: Host) -> Host:
        fields = (field for field in PROCESS_FIELDS if field != "markets")
        return replace(
            host,
            **{field: tuple(regions.get(item, item) for item in getattr(host, field)) for field in fields},
        )

    hosts = {name: resolve_geographies(host) for name, host in hosts_file.hosts.items()}
    try:
        _validate_placement(hosts, scenario)
        for name, host in hosts.items():
            try:
                hosts[name] = replace(host, address=socket.gethostbyname(host.address))
            except (OSError, UnicodeError) as error:
                raise ConfigError(f"hosts.{name}: cannot resolve {host.address!r}: {error}") from None
        for address, host_count in Counter(host.address for host in hosts.values()).items():
            if host_count > 1:
                raise ConfigError(f"{host_count} hosts have the address {address}")
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None
    return HostsFile(hosts, hosts_file.first_port)


def _validate_placement(hosts: dict[str, Host], scenario: Scenario) -> None:
    for field in PROCESS_FIELDS:
        if not any(getattr(host, field) for host in hosts.values()):
            raise ConfigError(f"no host has {field}")
        for name, host in hosts.items():
            for region in getattr(host, field):
                if region not in scenario.regions:
                    raise ConfigError(f"hosts.{name}.{field}: the scenario has no region {region!r}")
    for name, host in hosts.items():
        for region, count in Counter(host.replicas + host.markets).items():
            if region not in scenario.regions:
                raise ConfigError(f"hosts.{name}.replicas: the scenario has no region {region!r}")
            if count > 1 and region in host.replicas:
                raise ConfigError(f"hosts.{name} lists {region} more than once in markets and replicas")
    market_counts = Counter(region for host in hosts.values() for region in host.markets)
    for region in scenario.regions:
        if market_counts[region] != 1:
            raise ConfigError(f"region {region} has {market_counts[region]} markets; expected 1")
    geographies = {scenario.regions[region].geography for host in hosts.values() for region in host.routers}
    for geography in scenario.traffic.origins:
        if geography not in geographies:
            raise ConfigError(f"geography {geography} has clients but no router")


def validate_shards(hosts: Mapping[str, Host], shard_count: int) -> None:
    for name, host in hosts.items():
        if (index := max(host.list_shards(shard_count), default=0)) >= shard_count:
            raise ConfigError(
                f"hosts.{name}.ledger_shards has {index}; harness.ledger_shards is {shard_count}"
            )
    for field in "ledgers", "ledger_store_members":
        indexes = {
            index
            for host in hosts.values()
            if getattr(host, field)
            for index in host.list_shards(shard_count)
        }
        # With SQLite, no shard has store members.
        if any(getattr(host, field) for host in hosts.values()) and len(indexes) < shard_count:
            raise ConfigError(f"no host has {field} for shard {min(set(range(shard_count)) - indexes)}")


def create_local_host(scenario: Scenario, fleet: FleetConfig, settings: HarnessSettings) -> Host:
    regions = _order_regions_for_quorum(scenario, fleet)
    is_small = max(fleet.initial_replicas, fleet.min_ready_replicas) < SMALL_FLEET_REPLICAS

    def select_regions(count: int) -> tuple[str, ...]:
        return tuple(regions[index % len(regions)] for index in range(count))

    return Host(
        address=LOOPBACK_HOST,
        markets=tuple(scenario.regions),
        routers=tuple(scenario.regions),
        controllers=select_regions(CONTROLLER_COUNT),
        ledgers=(*select_regions(2), *_select_third_ledger(scenario, fleet, regions, is_small=is_small)),
        store_members=select_regions(settings.store_members or (3 if is_small else 5)),
        ledger_store_members=select_regions(settings.ledger_store_members),
    )


def _select_third_ledger(
    scenario: Scenario, fleet: FleetConfig, regions: list[str], *, is_small: bool
) -> list[str]:
    """If a link between geographies will fail, prefer the nearest region that both ends still reach."""
    cut_regions = {
        region
        for event in scenario.events
        if isinstance(event, PartitionEvent) and event.targets and event.from_geography
        for region in (*resolve_whole_regions(scenario, event.targets), *list_regions(scenario, event.peer))
    }
    center = scenario.regions[regions[0]].geography
    if cut_regions and (others := [name for name in regions if name not in cut_regions]):
        return [min(others, key=lambda name: fleet.get_round_trip_s(center, fleet.regions[name].geography))]
    return [] if is_small else [regions[2 % len(regions)]]


def _order_regions_for_quorum(scenario: Scenario, fleet: FleetConfig) -> list[str]:
    """Alternate between clouds, and within each cloud start nearest to the most central geography."""
    shares = scenario.traffic.get_origin_shares(0)
    center = min(
        scenario.geographies,
        key=lambda geography: sum(
            share * fleet.get_round_trip_s(origin, geography) for origin, share in shares.items()
        ),
    )
    cloud_counts: Counter[str] = Counter()
    ranks = {}
    for name in sorted(
        fleet.regions, key=lambda name: fleet.get_round_trip_s(center, fleet.regions[name].geography)
    ):
        ranks[name] = cloud_counts[fleet.regions[name].cloud]
        cloud_counts[fleet.regions[name].cloud] += 1
    return sorted(ranks, key=ranks.__getitem__)
