"""Reads a scenario file and the files that it extends."""

import os
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.document import convert_document, read_document
from spotmesh.config.validation import validate_fleet
from spotmesh.sim.scenario.conversations import load_conversations
from spotmesh.sim.scenario.fleet import derive_fleet_config
from spotmesh.sim.scenario.scaling import scale_scenario
from spotmesh.sim.scenario.schema import RegionSpec, Scenario, Spec, ZoneSpec
from spotmesh.sim.scenario.targets import resolve_targets, validate_targets
from spotmesh.sim.scenario.traces import load_trace

MAX_EXTENDS_DEPTH = 32
MAX_USER_COUNT = 20_000_000
"""Each traffic generator holds 8 bytes per user of traffic.conversations."""
_SPEC_TYPES: list[type[Spec]] = [*Spec.__subclasses__(), RegionSpec, ZoneSpec]
_FIELD_NAMES = {name for spec_type in _SPEC_TYPES for name in spec_type.__struct_fields__}


def load_scenario(
    path: str | Path, *, fleet_scale: float = 1, stream_scale: float = 1, seed: int | None = None
) -> Scenario:
    """Return the scaled scenario with absolute paths, or raise ConfigError. Checks the files it names."""
    path = Path(path)
    document = _read_with_bases(path, [])
    for key in ("fleet_scale", "stream_scale"):
        if key in document:
            raise ConfigError(f"{path}: unknown key `{key}`; it is a command-line flag")
    document.setdefault("name", path.stem)
    if seed is not None:
        document["seed"] = seed
    _apply_cloud_defaults(document, path)
    scenario = convert_document(document, Scenario, path)
    try:
        _validate_scenario(scenario)
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None
    scenario = replace(scenario, events=sorted(scenario.events, key=lambda event: event.at_s))
    scenario = scale_scenario(scenario, fleet_scale, stream_scale)
    if scenario.traffic.conversations is not None:
        peak_rate = max(rate for _, rate in scenario.traffic.requests_per_s)
        user_count = peak_rate / load_conversations(scenario.traffic.conversations).requests_per_user_s
        if user_count > MAX_USER_COUNT:
            raise ConfigError(
                f"{path}: {peak_rate:g} requests/s take {user_count:,.0f} users of traffic.conversations; "
                f"the limit is {MAX_USER_COUNT:,}"
            )
    return scenario


def _read_with_bases(path: Path, descendants: list[str]) -> dict[str, Any]:
    document = read_document(path)
    chain = [*descendants, os.path.realpath(path)]
    if chain[-1] in descendants:
        raise ConfigError(f"{path}: `extends` forms a cycle: {' -> '.join(chain)}")
    if len(chain) > MAX_EXTENDS_DEPTH:
        raise ConfigError(f"{path}: `extends` chains more than {MAX_EXTENDS_DEPTH} files")
    _resolve_paths(document, path.absolute().parent)
    base_name = document.pop("extends", None)
    if not isinstance(base_name, str | None):
        raise ConfigError(f"{path}: `extends` is {base_name!r}; expected one file name")
    base = {} if base_name is None else _read_with_bases(path.parent / base_name, chain)
    return _merge_mappings(base, document, f"{path}: ")


def _merge_mappings(base: dict[str, Any], override: dict[str, Any], location: str) -> dict[str, Any]:
    merged = dict(base)
    for key, value in override.items():
        if isinstance(value, dict):
            merged[key] = _merge_mappings(_get_mapping(merged, key), value, f"{location}{key}.")
        elif value is not None:
            merged[key] = value
        elif merged.pop(key, None) is None and key not in _FIELD_NAMES and not location.endswith(".zones."):
            raise ConfigError(f"{location}{key} is null, but there is no such key to remove")
    return merged


def _get_mapping(parent: Any, key: str) -> dict[str, Any]:
    """Return an empty mapping for a value of any other type, which the schema then reports."""
    value = parent.get(key) if isinstance(parent, dict) else None
    return value if isinstance(value, dict) else {}


def _resolve_paths(document: dict[str, Any], base_directory: Path) -> None:
    path_fields = [(_get_mapping(document, "traffic"), key) for key in ("lengths", "conversations")]
    for region in _get_mapping(document, "regions").values():
        for zone in _get_mapping(region, "zones").values():
            pools = [zone, *_get_mapping(zone, "machine_types").values()]
            path_fields += [(pool, "trace") for pool in pools if isinstance(pool, dict)]
    for mapping, key in path_fields:
        if isinstance(mapping.get(key), str):
            mapping[key] = os.path.join(base_directory, mapping[key])


def _apply_cloud_defaults(document: dict[str, Any], path: Path) -> None:
    clouds, regions = _get_mapping(document, "clouds"), _get_mapping(document, "regions")
    for name in regions:
        cloud = _get_mapping(regions, name).get("cloud")
        if not isinstance(cloud, str) or cloud not in clouds:
            raise ConfigError(f"{path}: regions.{name}.cloud is {cloud!r}; expected one of {sorted(clouds)}")
        regions[name] = _get_mapping(clouds, cloud) | regions[name]


def _validate_scenario(scenario: Scenario) -> None:
    for name, region in scenario.regions.items():
        if unknown_types := set(region.list_machine_types()[1:]) - set(scenario.machine_types):
            raise ConfigError(f"regions.{name} names {sorted(unknown_types)}, which machine_types lacks")
    if scenario.overflow and scenario.overflow.geography not in (None, *scenario.geographies):
        raise ConfigError(
            f"overflow.geography is {scenario.overflow.geography!r}; expected one of {scenario.geographies}"
        )
    validate_fleet(derive_fleet_config(scenario))
    for name, region in scenario.regions.items():
        if "all" in (name, region.cloud):
            raise ConfigError(f"regions.{name}: the name `all` is reserved for event targets")
        if name in scenario.clouds and resolve_targets(scenario, [name]) != {
            (name, zone) for zone in region.zones
        }:
            raise ConfigError(f"{name!r} names both a region and the cloud of another region")
        for zone in region.zones.values():
            for pool in zone.get_pools().values():
                if pool.trace is not None:
                    load_trace(pool.trace)
    for geography in scenario.traffic.origins:
        if geography not in scenario.geographies:
            raise ConfigError(
                f"traffic.origins has {geography!r}, where no region is; expected {scenario.geographies}"
            )
    for index, event in enumerate(scenario.events):
        try:
            validate_targets(scenario, event)
        except ConfigError as error:
            raise ConfigError(f"events[{index}]: {error}") from None
