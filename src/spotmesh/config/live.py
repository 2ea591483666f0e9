"""The settings that `spotmesh apply` changes in running processes, and differences between configurations."""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import msgspec

from spotmesh.config.base import ConfigError, Section
from spotmesh.config.document import convert_document
from spotmesh.config.service import ServiceConfig
from spotmesh.config.validation import validate_service

Document = dict[str, Any]

LIVE_KEYS = (
    "model_aliases",
    "regions",
    "machine_types",
    "round_trip_ms",
    "min_ready_replicas",
    "min_regions",
    "max_replicas",
    "max_hourly_cost",
    "initial_replicas",
    "initial_resident_shares",
    "silent_replica_timeout_s",
    "policy",
    "schedules",
)
LIVE_LIMIT_KEYS = (
    "max_body_bytes",
    "max_header_bytes",
    "max_unread_bytes",
    "send_timeout_s",
    "request_timeout_s",
    "idle_timeout_s",
)
"""Each connection takes these when it opens. The other limits size a worker, or bind the replicas too."""


class Difference(NamedTuple):
    path: tuple[str, ...]
    old_value: Any
    new_value: Any
    """None also stands for a missing entry."""

    @property
    def is_live(self) -> bool:
        key, *rest = self.path
        return key in LIVE_KEYS or (key == "limits" and rest[0] in LIVE_LIMIT_KEYS)


def convert_to_document(value: Any) -> Any:
    """Return JSON's types, with the defaults that a Section's encoding omits."""
    if isinstance(value, Section):
        return msgspec.to_builtins(value) | convert_to_document(msgspec.structs.asdict(value))
    if isinstance(value, dict):
        return {key: convert_to_document(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return list(map(convert_to_document, value))
    return msgspec.to_builtins(value)


def extract_live_settings(config: ServiceConfig) -> Document:
    """Defaults are omitted, so a release that lacks an unused key can read the result."""
    return _select_keys(msgspec.json.decode(msgspec.json.encode(config)), is_live=True)


def merge_live_settings(config: ServiceConfig, settings: Document) -> ServiceConfig:
    """Return config with these live settings instead of its own. Raise ConfigError if that is invalid."""
    source = "the applied settings"
    if not isinstance(settings.get("limits"), dict) or settings != _select_keys(settings, is_live=True):
        raise ConfigError(f"{source}: expected `limits`, and only keys that a running process can change")
    document = _select_keys(msgspec.json.decode(msgspec.json.encode(config)), is_live=False)
    document |= settings | {"limits": document["limits"] | settings["limits"]}
    merged = convert_document(document, ServiceConfig, source)
    validate_service(merged)
    return merged


def _select_keys(document: Document, *, is_live: bool) -> Document:
    limits = document.get("limits", {})
    limits = {key: value for key, value in limits.items() if (key in LIVE_LIMIT_KEYS) is is_live}
    return {key: value for key, value in document.items() if (key in LIVE_KEYS) is is_live} | {
        "limits": limits
    }


def list_differences(old: Any, new: Any, path: tuple[str, ...] = ()) -> Iterator[Difference]:
    if isinstance(old, Mapping) and isinstance(new, Mapping):
        for key in {**old, **new}:
            yield from list_differences(old.get(key), new.get(key), (*path, key))
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new) and _has_mappings(old):
        for index, (old_item, new_item) in enumerate(zip(old, new, strict=True)):
            yield from list_differences(old_item, new_item, (*path, str(index)))
    elif old != new:
        yield Difference(path, old, new)


def _has_mappings(items: list[Any]) -> bool:
    return any(isinstance(item, Mapping) for item in items)
