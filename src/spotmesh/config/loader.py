"""Reads and writes the service configuration."""

from pathlib import Path
from typing import Any

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.document import convert_document, has_json_suffix, read_document
from spotmesh.config.service import ServiceConfig
from spotmesh.config.validation import validate_service

PATH_FIELD_SUFFIXES = ("_file", "_directory")


def load_config(path: str | Path) -> ServiceConfig:
    """Return the validated configuration with absolute paths, or raise ConfigError."""
    path = Path(path)
    config: ServiceConfig = _resolve_paths(
        convert_document(read_document(path), ServiceConfig, path), path.absolute().parent
    )
    try:
        validate_service(config)
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None
    return config


def write_config(config: ServiceConfig, path: str | Path) -> None:
    """Write JSON if the name ends in .json, otherwise YAML."""
    path = Path(path)
    encoded = msgspec.json.encode(config)
    if has_json_suffix(path):
        path.write_bytes(msgspec.json.format(encoded) + b"\n")
    else:
        from spotmesh.config.yaml_parser import format_yaml

        path.write_text(format_yaml(msgspec.json.decode(encoded)), encoding="utf-8")


def _resolve_paths(value: Any, base_directory: Path) -> Any:
    if isinstance(value, list):
        return [_resolve_paths(item, base_directory) for item in value]
    if isinstance(value, dict):
        return {key: _resolve_paths(item, base_directory) for key, item in value.items()}
    if not isinstance(value, msgspec.Struct):
        return value
    fields = {
        name: str(base_directory / item)
        if name.endswith(PATH_FIELD_SUFFIXES) and isinstance(item, str)
        else _resolve_paths(item, base_directory)
        for name, item in msgspec.structs.asdict(value).items()
    }
    return msgspec.structs.replace(value, **fields)
