"""Validates requests against the code that Microsoft generates from its API specifications.

The specifications are not published as a package. The SDKs (MIT licence) have each operation's method, path,
API version and query parameters in a request builder, and each body's fields in a TypedDict.
"""

import enum
import functools
import re
import types
import typing
from pathlib import Path
from typing import NamedTuple

import typing_extensions

import azure.core
from azure.mgmt.compute import models
from azure.mgmt.compute import types as wire_types

OPERATION_DIRECTORIES = (
    "mgmt/authorization/v2022_04_01/operations",
    "mgmt/compute/operations",
    "mgmt/keyvault/operations",
    "mgmt/msi/v2024_11_30/operations",
    "mgmt/network/operations",
    "keyvault/secrets/_generated/_operations",
)
BUILDER = re.compile(r'^def build_\w+\(.*?return HttpRequest\(method="(\w+)"', re.DOTALL | re.MULTILINE)
PLACEHOLDER_PATTERNS = {
    "/{scope}": "/.+",
    "/{parentResourcePath}": "(/.+)?",
    "/{secret-version}": "(/[^/]*)?",
}


class Operation(NamedTuple):
    method: str
    path_template: str
    api_version: str
    parameter_names: frozenset[str]


@functools.cache
def load_operations():
    operations, root = [], Path(azure.core.__file__).parents[1]
    for path in (path for directory in OPERATION_DIRECTORIES for path in (root / directory).glob("*.py")):
        for builder in BUILDER.finditer(path.read_text().partition("\nclass ")[0]):
            template = re.search(r'"(/[^"]*)"', builder[0])
            version = re.search(r'"api-version", "(.*?)"', builder[0])
            if template and version:
                names = frozenset(re.findall(r'_params\["(.*?)"\]', builder[0]))
                operations.append(Operation(builder[1], template[1], version[1], names))
    return operations


@functools.cache
def compile_template(template):
    pattern = re.sub(r"/\{[\w-]+\}", lambda match: PLACEHOLDER_PATTERNS.get(match[0], "/[^/]+"), template)
    return re.compile(pattern, re.IGNORECASE)


def validate_operation(method, path, query):
    segments = set(path.lower().split("/"))
    if not any(
        (item.method, item.api_version) == (method, query.get("api-version"))
        and set(query) <= item.parameter_names
        and all(part in segments for part in item.path_template.lower().split("/") if "{" not in part)
        and compile_template(item.path_template).fullmatch(path)
        for item in load_operations()
    ):
        raise ValueError(f"no operation matches {method} {path} with {dict(query)}")


@functools.cache
def get_fields(wire_type):
    """`__required_keys__` includes read-only fields, so only a Required annotation marks a required one."""
    namespace = vars(models) | vars(wire_types)
    return typing_extensions.get_type_hints(wire_type, localns=namespace, include_extras=True)


def validate_value(value, wire_type=wire_types.VirtualMachine, path="body"):
    """Stricter than the API: an extensible enum accepts only its known values."""
    origin, arguments = typing.get_origin(wire_type), typing.get_args(wire_type)
    if origin in (typing.Union, types.UnionType, typing.Required):
        enum_types = [item for item in arguments if isinstance(item, enum.EnumMeta)]
        validate_value(value, (enum_types or arguments)[0], path)
    elif isinstance(wire_type, enum.EnumMeta):
        # VirtualMachineSizeTypes lacks current GPU sizes.
        if wire_type is not models.VirtualMachineSizeTypes and value not in [x.value for x in wire_type]:
            raise ValueError(f"{path}={value!r} is not a {wire_type.__name__}")
    elif typing_extensions.is_typeddict(wire_type):
        validate_value(value, dict, path)
        fields = get_fields(wire_type)
        for key, field_type in fields.items():
            if typing.get_origin(field_type) is typing.Required and key not in value:
                raise ValueError(f"{path}.{key} is required")
        for key, item in value.items():
            if key not in fields:
                raise ValueError(f"{path}.{key} is not a field")
            validate_value(item, fields[key], f"{path}.{key}")
    elif origin in (list, dict):
        validate_value(value, origin, path)
        for key, item in enumerate(value) if origin is list else value.items():
            validate_value(item, arguments[-1], f"{path}[{key}]")
    elif wire_type is not typing.Any and not isinstance(
        value, (int, float) if wire_type is float else wire_type
    ):
        raise ValueError(f"{path}={value!r} does not have type {wire_type.__name__}")
