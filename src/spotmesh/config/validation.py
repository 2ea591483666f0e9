"""Rules that relate several fields of the service configuration."""

import ipaddress
from collections.abc import Iterable, Iterator
from itertools import combinations

import msgspec

from spotmesh.config.base import ConfigError, is_loopback, split_address
from spotmesh.config.machines import DEFAULT_MACHINE_TYPE
from spotmesh.config.service import FleetConfig, ServiceConfig
from spotmesh.config.store import EtcdConfig, StoreConfig

MAX_CONTROLLER_REPLICAS = 5000
"""The largest fleet at which a leader kept its lease in a wave (journal/decisions/controller-limit.md)."""


def validate_fleet(fleet: FleetConfig) -> None:
    if not fleet.regions:
        raise ConfigError("regions is empty")
    for name, region in fleet.regions.items():
        if not region.zones:
            raise ConfigError(f"regions.{name}.zones is empty")
        _require_unique(f"regions.{name}.zones: zone", region.zones)
    if fleet.min_regions > len(fleet.regions):
        raise ConfigError(
            f"min_regions ({fleet.min_regions}) exceeds the number of regions ({len(fleet.regions)})"
        )
    for name, minimum in ("min_ready_replicas", fleet.min_ready_replicas), ("min_regions", fleet.min_regions):
        if minimum > fleet.max_replicas:
            raise ConfigError(f"{name} ({minimum}) exceeds max_replicas ({fleet.max_replicas})")
    _validate_machine_types(fleet)
    _validate_round_trips(fleet)


def _validate_machine_types(fleet: FleetConfig) -> None:
    for machine_type in (DEFAULT_MACHINE_TYPE, *fleet.machine_types):
        first_token_s = fleet.get_replica_config(machine_type).first_token_s
        if first_token_s >= fleet.ttft_target_s:
            prefix = f"machine_types.{machine_type}." if machine_type else ""
            raise ConfigError(
                f"{prefix}replica.first_token_s ({first_token_s}) must be below "
                f"ttft_target_s ({fleet.ttft_target_s})"
            )
    for name, region in fleet.regions.items():
        if not region.get_machine_types() and not region.reservations:
            raise ConfigError(f"regions.{name} has no prices, machine_types or reservations")
        for machine_type, regional_type in region.machine_types.items():
            path = f"regions.{name}.machine_types.{machine_type}"
            if machine_type not in fleet.machine_types:
                raise ConfigError(f"{path} is not in machine_types, which has {sorted(fleet.machine_types)}")
            zones = regional_type.zones
            if zones is not None and not (zones and set(zones) <= set(region.zones)):
                raise ConfigError(f"{path}.zones is {zones}; expected one or more of {region.zones}")
            _require_unique(f"{path}.zones: zone", zones or [])
        _require_unique(
            f"regions.{name}: reservation_id", (item.reservation_id for item in region.reservations)
        )
        for index, reservation in enumerate(region.reservations):
            path, machine_type = f"regions.{name}.reservations[{index}]", reservation.machine_type
            if machine_type and machine_type not in fleet.machine_types:
                raise ConfigError(
                    f"{path}.machine_type is {machine_type!r}; expected one of {sorted(fleet.machine_types)}"
                )
            if reservation.zone not in region.zones:
                raise ConfigError(f"{path}.zone is {reservation.zone!r}; expected one of {region.zones}")


def _validate_round_trips(fleet: FleetConfig) -> None:
    round_trips_ms: dict[frozenset[str], float] = {}
    for source, destinations in fleet.round_trip_ms.items():
        for destination, round_trip_ms in destinations.items():
            if round_trips_ms.setdefault(frozenset((source, destination)), round_trip_ms) != round_trip_ms:
                raise ConfigError(f"round_trip_ms has two values between {source} and {destination}")
    for pair in combinations(sorted({region.geography for region in fleet.regions.values()}), 2):
        if frozenset(pair) not in round_trips_ms:
            raise ConfigError(f"round_trip_ms has no value between the geographies {pair[0]} and {pair[1]}")


def validate_service(config: ServiceConfig) -> None:
    validate_fleet(config)
    if config.max_replicas > MAX_CONTROLLER_REPLICAS:
        raise ConfigError(
            f"max_replicas ({config.max_replicas}) exceeds the {MAX_CONTROLLER_REPLICAS} replicas that a "
            "controller can manage; lower it, or split the service"
        )
    shards = config.ledger.shards
    required_sections = {
        "model": config.model,
        "controllers": config.controllers,
        "routers": config.routers,
        "ledger.shards": shards,
        **{f"ledger.shards[{index}].servers": shard.servers for index, shard in enumerate(shards)},
    }
    for path, section in required_sections.items():
        if not section:
            raise ConfigError(f"{path} is empty")
    for name, agent in config.overflow.agents.items() if config.overflow else ():
        if agent.region not in config.regions:
            raise ConfigError(
                f"overflow.agents.{name}.region is {agent.region!r}; expected one of {sorted(config.regions)}"
            )
    for name, machine_type in config.machine_types.items():
        if machine_type.engine_arguments and not config.engine.command:
            raise ConfigError(f"machine_types.{name}.engine_arguments requires engine.command")
    for name, router in config.routers.items():
        if router.region not in config.regions:
            raise ConfigError(
                f"routers.{name}.region is {router.region!r}; expected one of {sorted(config.regions)}"
            )
        if router.worker_cpus and len(router.worker_cpus) != router.worker_count:
            raise ConfigError(
                f"routers.{name}.worker_cpus has {len(router.worker_cpus)} entries; "
                f"expected worker_count ({router.worker_count}) or none"
            )
    _require_unique("ledger server name", (name for shard in shards for name in shard.servers))
    _validate_stores([config.control_store, *(shard.store for shard in shards)])
    _validate_addresses(config)


def _validate_stores(stores: list[StoreConfig]) -> None:
    clusters = [store for store in stores if isinstance(store, EtcdConfig)]
    if not all(cluster.members for cluster in clusters):
        raise ConfigError("an etcd store has no members")
    _require_unique("etcd member name", (name for cluster in clusters for name in cluster.members))
    _require_unique(
        "database_file", (store.database_file for store in stores if not isinstance(store, EtcdConfig))
    )


def _validate_addresses(config: ServiceConfig) -> None:
    client_tls = {f"routers.{name}.address": router for name, router in config.routers.items()}
    paths_by_address: dict[tuple[str, int], str] = {}
    for path, address in _find_addresses(config, ""):
        host, port = split_address(address)
        if not 0 < port < 65536:
            raise ConfigError(f"{path} has port {port}; expected 1 to 65535")
        if router := client_tls.get(path):
            if not (is_loopback(address) or router.tls or router.allow_plaintext):
                raise ConfigError(
                    f"{path} ({address}) is outside loopback, which requires the router's tls "
                    "or allow_plaintext"
                )
        elif not is_loopback(address) and config.security.tls is None:
            raise ConfigError(f"{path} ({address}) is outside loopback, which requires security.tls")
        is_listen_only = router is not None or path.endswith("listen_address")
        if _is_wildcard(host):
            if not is_listen_only:
                raise ConfigError(f"{path} ({address}) is a wildcard; peers connect to this address")
        elif not path.endswith("listen_address"):
            other_path = paths_by_address.setdefault((host, port), path)
            if other_path != path:
                raise ConfigError(f"{other_path} and {path} are both {address}")


def _is_wildcard(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return False


def _find_addresses(value: object, path: str) -> Iterator[tuple[str, str]]:
    """Yield the key path and value of every field whose name ends in `address`."""
    if isinstance(value, msgspec.Struct):
        for name, item in msgspec.structs.asdict(value).items():
            item_path = f"{path}.{name}" if path else name
            if name.endswith("address") and isinstance(item, str):
                yield item_path, item
            else:
                yield from _find_addresses(item, item_path)
    elif isinstance(value, dict):
        for name, item in value.items():
            yield from _find_addresses(item, f"{path}.{name}")
    elif isinstance(value, list):
        for index, item in enumerate(value):
            yield from _find_addresses(item, f"{path}[{index}]")


def _require_unique(description: str, values: Iterable[str]) -> None:
    seen_values = set()
    for value in values:
        if value in seen_values:
            raise ConfigError(f"{description} {value!r} appears twice")
        seen_values.add(value)
