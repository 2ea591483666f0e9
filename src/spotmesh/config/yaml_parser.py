"""YAML with the scalar rules of version 1.2, string keys and no duplicate keys.

PyYAML's constructors follow YAML 1.1, which reads `no` as false, `010` as 8, `1:30` as 90 and `1e3` as
text, and they keep the last of two equal keys. So PyYAML only parses here, and this module builds values.
"""

import math
import re
from typing import Any

import yaml

MAX_NODE_COUNT = 1_000_000
"""Bounds the expansion of aliases, which can be exponential in the file's size."""

_PLAIN_TAG = "!plain"
_STANDARD_TAGS = {f"tag:yaml.org,2002:{name}" for name in ("str", "seq", "map")}
_CONSTANTS = {
    spelling: value
    for word, value in (("null", None), ("true", True), ("false", False))
    for spelling in (word, word.title(), word.upper())
} | {"": None, "~": None}
_INTEGER = re.compile(r"[-+]?[0-9]+(_[0-9]+)*")
_FLOAT = re.compile(r"[-+]?(\.[0-9]+|[0-9]+(_[0-9]+)*(\.[0-9]*)?)([eE][-+]?[0-9]+)?")
_NON_FINITE = re.compile(r"[-+]?\.(inf|nan)", re.IGNORECASE)


class _Composer(yaml.BaseLoader):
    def resolve(self, kind: Any, value: Any, implicit: Any) -> Any:
        if kind is yaml.ScalarNode and implicit[0]:
            return _PLAIN_TAG
        return super().resolve(kind, value, implicit)


def _create_error(node: yaml.Node, message: str) -> ValueError:
    return ValueError(f"line {node.start_mark.line + 1}: {message}")


def _build_plain_scalar(node: yaml.Node) -> Any:
    text = node.value
    if text in _CONSTANTS:
        return _CONSTANTS[text]
    if _INTEGER.fullmatch(text):
        return int(text)
    if _FLOAT.fullmatch(text) and math.isfinite(float(text)):
        return float(text)
    if _FLOAT.fullmatch(text) or _NON_FINITE.fullmatch(text):
        raise _create_error(node, f"{text} is not a finite number")
    return text


class _ValueBuilder:
    def __init__(self) -> None:
        self._node_count = 0

    def build_value(self, node: yaml.Node) -> Any:
        self._node_count += 1
        if self._node_count > MAX_NODE_COUNT:
            raise _create_error(node, f"the document expands to more than {MAX_NODE_COUNT} values")
        if node.tag == _PLAIN_TAG:
            return _build_plain_scalar(node)
        if node.tag not in _STANDARD_TAGS:
            raise _create_error(node, f"the tag {node.tag!r} is not supported")
        if isinstance(node, yaml.SequenceNode):
            return [self.build_value(item) for item in node.value]
        if isinstance(node, yaml.MappingNode):
            return self._build_mapping(node)
        return node.value

    def _build_mapping(self, node: yaml.MappingNode) -> dict[str, Any]:
        mapping: dict[str, Any] = {}
        merged: list[Any] = []
        for key_node, value_node in node.value:
            if not isinstance(key_node, yaml.ScalarNode):
                raise _create_error(key_node, "a key must be a scalar")
            if key_node.value in mapping:
                raise _create_error(key_node, f"duplicate key {key_node.value!r}")
            value = self.build_value(value_node)
            if (key_node.tag, key_node.value) == (_PLAIN_TAG, "<<"):
                merged += value if isinstance(value, list) else [value]
            else:
                mapping[key_node.value] = value
        for defaults in merged:
            if not isinstance(defaults, dict):
                raise _create_error(node, "the merge key `<<` takes a mapping or a list of mappings")
            mapping = defaults | mapping
        return mapping


def parse_yaml(text: str) -> Any:
    """Return the value of a single YAML document, or raise ValueError with the line number."""
    try:
        root = yaml.compose(text, _Composer)
    except yaml.MarkedYAMLError as error:
        line = f"line {error.problem_mark.line + 1}: " if error.problem_mark else ""
        raise ValueError(line + ", ".join(filter(None, (error.context, error.problem)))) from None
    except yaml.YAMLError as error:
        raise ValueError(str(error).splitlines()[0]) from None
    return None if root is None else _ValueBuilder().build_value(root)


class _Dumper(yaml.SafeDumper):
    """Also quotes the strings that only YAML 1.2 reads as numbers, such as `1e3` and `09`."""


_Dumper.add_implicit_resolver(
    "tag:yaml.org,2002:float", re.compile(rf"(?:{_FLOAT.pattern}|(?i:{_NON_FINITE.pattern}))\Z"), None
)


def format_yaml(document: Any) -> str:
    return yaml.dump(document, Dumper=_Dumper, sort_keys=False, default_flow_style=None, width=110)
