"""Validates calls and replies against Google's discovery documents, from google-api-python-client."""

import functools
import json
import re
from importlib import util
from pathlib import Path

JSON_TYPES = {"object": dict, "array": list, "string": str, "boolean": bool, "integer": int}
JSON_TYPES |= {"number": (int, float), "any": object}


class SchemaError(AssertionError):
    pass


@functools.cache
def load_document(api_name):
    [directory] = util.find_spec("googleapiclient").submodule_search_locations
    return json.loads(Path(directory, f"discovery_cache/documents/{api_name}.v1.json").read_bytes())


def _list_methods(resource):
    yield from resource.get("methods", {}).values()
    for child in resource.get("resources", {}).values():
        yield from _list_methods(child)


@functools.cache
def _list_routes(api_name, http_method, last_segment):
    """last_segment only narrows the search. It is None for the paths that end in a parameter."""
    document = load_document(api_name)
    return [
        (re.compile(re.sub(r"\{\+?(\w+)\}", r"(?P<\1>[^/:]+)", document["servicePath"] + path)), method)
        for method in _list_methods(document)
        if method["httpMethod"] == http_method
        and (path := method.get("flatPath", method["path"])).endswith(last_segment or "}")
    ]


def validate_value(api_name, value, schema, location):
    schema = load_document(api_name)["schemas"][schema["$ref"]] if "$ref" in schema else schema
    if not isinstance(value, JSON_TYPES[schema["type"]]):
        raise SchemaError(f"{location}={value!r} does not have type {schema['type']}")
    if "enum" in schema and value not in schema["enum"]:
        raise SchemaError(f"{location}={value!r} is not in {schema['enum']}")
    if "pattern" in schema and schema["type"] == "string" and not re.fullmatch(schema["pattern"], value):
        raise SchemaError(f"{location}={value!r} does not match {schema['pattern']}")
    if schema["type"] == "array":
        item_schema = {"pattern": schema.get("pattern", "(?s).*")} | schema["items"]
        for index, item in enumerate(value):
            validate_value(api_name, item, item_schema, f"{location}[{index}]")
    elif schema["type"] == "object":
        for key, item in value.items():
            field_schema = schema.get("properties", {}).get(key) or schema.get("additionalProperties")
            if field_schema is None:
                raise SchemaError(f"{location}.{key} is not a field")
            validate_value(api_name, item, field_schema, f"{location}.{key}")


def validate_call(api_name, http_method, path, query, body):
    """Return the method's description and the path's parameters. path is relative to the API's host."""
    last_segment = re.split("[/:]", path)[-1]
    is_fixed = re.fullmatch("[A-Za-z]+", last_segment)
    routes = _list_routes(api_name, http_method, last_segment) if is_fixed else []
    for pattern, method in routes + _list_routes(api_name, http_method, None):
        if match := pattern.fullmatch(path):
            schemas = load_document(api_name)["parameters"] | method.get("parameters", {})
            if unknown_names := query.keys() - schemas.keys():
                raise SchemaError(f"{method['id']} has no parameter {min(unknown_names)}")
            for name, value in (match.groupdict() | query).items():
                if schemas.get(name, {}).get("type") == "string":
                    validate_value(api_name, value, schemas[name], name)
            if "request" in method:
                validate_value(api_name, body, method["request"], "body")
            elif body is not None:
                raise SchemaError(f"{method['id']} takes no body")
            return method, match.groupdict()
    raise SchemaError(f"{api_name} has no method {http_method} {path}")
