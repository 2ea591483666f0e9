"""Strict reading of YAML and JSON files into typed structures."""

import json
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from spotmesh.config.base import ConfigError

Structure = TypeVar("Structure")

_PATH_STEP = re.compile(r"\.(\w+)|\[(\d+)\]|\[\.\.\.\]")


def read_text(path: Path) -> str:
    """Return the text of a UTF-8 file, without its byte order mark."""
    try:
        text = path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: the file is not UTF-8 (byte offset {error.start})") from None
    except ValueError as error:
        raise ConfigError(f"{str(path)!r}: {error}") from None
    if "\0" in text:
        raise ConfigError(f"{path}: the file contains NUL bytes; save it as UTF-8")
    return text


def build_mapping(pairs: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    mapping = {}
    for key, value in pairs:
        if key in mapping:
            raise ValueError(f"duplicate key {key!r}")
        mapping[key] = value
    return mapping


def _reject_constant(name: str) -> None:
    raise ValueError(f"{name} is not a finite number")


def parse_json(text: str) -> Any:
    return json.loads(text, object_pairs_hook=build_mapping, parse_constant=_reject_constant)


def has_json_suffix(path: Path) -> bool:
    return path.suffix.lower() == ".json"


def read_document(path: Path, *, is_json: bool = False) -> dict[str, Any]:
    """Return the top-level mapping of a file: JSON if is_json or its name ends in .json, otherwise YAML."""
    text = read_text(path)
    if is_json or has_json_suffix(path):
        parse = parse_json
    else:
        # Imported here because PyYAML adds to the memory of every replica, and those read JSON.
        from spotmesh.config.yaml_parser import parse_yaml as parse
    try:
        document = parse(text)
        json.dumps(document, ensure_ascii=False).encode()  # An escape such as \ud800 is not valid Unicode.
    except ValueError as error:
        raise ConfigError(f"{path}: {error}") from None
    except RecursionError:
        raise ConfigError(f"{path}: the document is nested too deeply or refers to itself") from None
    if not isinstance(document, dict):
        raise ConfigError(f"{path}: expected a mapping at the top level")
    return document


def convert_document(document: Any, structure_type: type[Structure], source: object) -> Structure:
    """Validate document. A ConfigError names source and the full key path of the invalid value."""
    try:
        return msgspec.convert(document, structure_type)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{source}: {_name_mapping_keys(document, structure_type, str(error))}") from None


def _name_mapping_keys(document: Any, structure_type: type[Any], message: str) -> str:
    """Replace each `[...]`, which msgspec prints for a mapping key, with the key whose value is invalid."""
    description, separator, location = message.rpartition("`$")
    is_key_invalid = description.endswith("at `key` in ")
    if not separator or not ("[...]" in location or is_key_invalid):
        return message
    if is_key_invalid:
        location += "[...]"
    # Entries are removed below, and the round trip also separates values that YAML aliases share.
    root = node = json.loads(json.dumps(document))
    path = ""
    for step in _PATH_STEP.finditer(location):
        key: str | int | None = step[1] or (int(step[2]) if step[2] else None)
        if key is None:
            entries = dict(node)
            for key, value in entries.items():
                node.clear()
                node[key] = value
                if _get_validation_message(root, structure_type) == message:
                    break
        if is_key_invalid and step.end() == len(location):
            return f"{description.replace('`key`', f'key {key!r}')}`${path}`"
        path += f"[{key}]" if isinstance(key, int) else f".{key}"
        node = node[key]
    return f"{description}`${path}`"


def _get_validation_message(document: Any, structure_type: type[Any]) -> str | None:
    try:
        msgspec.convert(document, structure_type)
    except msgspec.ValidationError as error:
        return str(error)
    return None
