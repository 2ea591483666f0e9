"""The values of `--set KEY=VALUE`: the harness's own settings, and overrides of the service configuration."""

import os
from collections.abc import Mapping, Sequence
from typing import Annotated, Any

import msgspec
import yaml

from spotmesh.config.base import ConfigError, PositiveFloat, PositiveInt, Section
from spotmesh.config.service import ServiceConfig

HARNESS_PREFIX = "harness."


class HarnessSettings(Section, frozen=True):
    """Set as `harness.NAME=VALUE`."""

    tls: bool = False
    """Mutual TLS on internal links of a single host. Several hosts always use it."""
    client_tls: bool = False
    emulate_delays: bool = True
    """Turn off where the network has real round trips."""
    store_members: PositiveInt | None = None
    ledger_store_members: PositiveInt = 3
    ledger_shards: Annotated[int, msgspec.Meta(ge=1, le=64)] = 1
    """Each has its own ledger servers and store."""
    generators: PositiveInt | None = None
    """Traffic generator processes in the whole run."""
    pin_cpus: bool = False
    """Gives each router worker a CPU of its own, and all other processes the remaining CPUs.
    This shortens token gaps at full scale (journal/measurements/full-scale.md). It is off because a small
    host has fewer CPUs than workers."""
    router_niceness: Annotated[int, msgspec.Meta(ge=-20, le=19)] = 0
    """Below 0, routers go before the host's other programs, which requires root."""
    start_timeout_s: PositiveFloat = 300.0


def parse_assignments(assignments: Sequence[str]) -> dict[str, Any]:
    """Parse KEY=VALUE strings. Each VALUE is YAML."""
    settings = {}
    for assignment in assignments:
        key, separator, value = assignment.partition("=")
        if not key or not separator:
            raise ConfigError(f"--set {assignment}: expected KEY=VALUE")
        try:
            settings[key] = yaml.safe_load(value)
        except yaml.YAMLError:
            raise ConfigError(f"--set {assignment}: VALUE is not valid YAML") from None
    return settings


def extract_harness_settings(settings: Mapping[str, Any]) -> HarnessSettings:
    values = {
        key.removeprefix(HARNESS_PREFIX): value
        for key, value in settings.items()
        if key.startswith(HARNESS_PREFIX)
    }
    try:
        harness_settings = msgspec.convert(values, HarnessSettings)
    except msgspec.ValidationError as error:
        raise ConfigError(f"--set {HARNESS_PREFIX}*: {error}") from None
    if harness_settings.router_niceness < 0 and os.geteuid() != 0:
        raise ConfigError(f"--set {HARNESS_PREFIX}router_niceness: a value below 0 requires root")
    return harness_settings


def override_service_config(config: ServiceConfig, settings: Mapping[str, Any]) -> ServiceConfig:
    """Apply the settings outside HARNESS_PREFIX. A key is a dotted path in which `*` matches every entry."""
    for key, value in settings.items():
        if not key.startswith(HARNESS_PREFIX):
            document = msgspec.to_builtins(config)
            try:
                _assign_value(document, key.split("."), value)
                config = msgspec.convert(document, ServiceConfig)
            except (ValueError, msgspec.ValidationError) as error:
                raise ConfigError(f"--set {key}: {error}") from None
    return config


def _assign_value(node: Any, path: list[str], value: Any) -> None:
    name, remaining_path = path[0], path[1:]
    if isinstance(node, dict):
        keys = list(node) if name == "*" else [name]
    elif isinstance(node, list) and name == "*":
        keys = list(range(len(node)))
    else:
        raise ValueError(f"the parent of {name!r} is not a mapping")
    for key in keys:
        if not remaining_path:
            node[key] = value
        else:
            _assign_value(
                node.setdefault(key, {}) if isinstance(node, dict) else node[key], remaining_path, value
            )
