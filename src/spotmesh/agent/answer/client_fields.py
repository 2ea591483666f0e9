"""Decodes a client's body into the fields that the engine may see.

All API keys share one engine. So no client may steer its scheduler or caches, and each request carries a
cache salt that only its own cache group can produce (journal/decisions/cache-isolation.md).
"""

import hashlib
from collections.abc import Set

import msgspec

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import RequestRejectedError, create_parameter_error
from spotmesh.agent.answer.openai_fields import translate_openai_fields
from spotmesh.agent.answer.reviewed_fields import (
    ANSWER_FIELDS,
    HOSTED_FIELDS,
    IGNORED_CONTROLS,
    REFUSED_CONTROLS,
    REFUSED_TEMPLATE_ARGUMENTS,
    REVIEWED_SERVERS,
)
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.protocol.frames import Start

TEMPLATE_OPTIONS = "chat_template_kwargs"


def decode_fields(body: bytes) -> JsonObject:
    try:
        return msgspec.json.decode(body, type=JsonObject)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise RequestRejectedError(400, "The request body is not a valid JSON object.") from None


def decode_client_fields(start: Start, traits: EngineTraits) -> JsonObject:
    fields = remove_controls(decode_fields(start.body), traits.allowed_fields)
    translate_openai_fields(fields, start.endpoint, traits)
    if traits.server_name in REVIEWED_SERVERS or traits.is_hosted:
        # The reviewed version ignores any other field. A later one, or a provider, may read it as a control.
        names = HOSTED_FIELDS if traits.is_hosted else ANSWER_FIELDS
        fields = {
            name: value for name, value in fields.items() if name in names or name in traits.allowed_fields
        }
    if start.workload.kind == "warm":
        # The agent cancels it at the first token, which only a stream shows.
        fields["stream"] = True
    _scope_caches(fields, start)
    return fields


def remove_controls(fields: JsonObject, allowed_fields: Set[str] = frozenset()) -> JsonObject:
    """Raise RequestRejectedError if fields sets one of REFUSED_CONTROLS or REFUSED_TEMPLATE_ARGUMENTS."""
    # llama.cpp also reads nested options by flat names, such as `speculative.n_max`.
    fields = {
        name: value
        for name, value in fields.items()
        if name.partition(".")[0] not in IGNORED_CONTROLS or name in allowed_fields
    }
    for name in sorted(REFUSED_CONTROLS.intersection(fields) - allowed_fields):
        if fields.pop(name):
            raise _create_control_error(name)
    if fields.get(TEMPLATE_OPTIONS) is not None:
        fields[TEMPLATE_OPTIONS] = _remove_template_arguments(fields[TEMPLATE_OPTIONS])
    if fields.get("cache_prompt") is not False:
        # A client may opt out of llama.cpp's cache, but not override --no-cache-prompt.
        fields.pop("cache_prompt", None)
    return fields


def _create_control_error(name: str) -> RequestRejectedError:
    problem = "is not supported: it controls the engine, which all clients share"
    return create_parameter_error(name, problem, "unsupported_parameter")


def _remove_template_arguments(options: object) -> JsonObject:
    if not isinstance(options, dict):
        raise create_parameter_error(TEMPLATE_OPTIONS, "must be an object", "invalid_value")
    for name in sorted(REFUSED_TEMPLATE_ARGUMENTS.intersection(options)):
        if options[name] is not None:
            raise _create_control_error(f"{TEMPLATE_OPTIONS}.{name}")
    return {name: value for name, value in options.items() if name not in REFUSED_TEMPLATE_ARGUMENTS}


def _scope_caches(fields: JsonObject, start: Start) -> None:
    group_id, client_salt = start.workload.get_cache_group_id(), fields.pop("cache_salt", None) or ""
    # Only the agent's own probes stay unsalted. Routers of 0.3.0 name no key in a warming request.
    if not (group_id or client_salt or start.workload.kind == "warm"):
        return
    fields["cache_salt"] = salt = hashlib.sha256(f"{group_id}/{client_salt}".encode()).hexdigest()
    # vLLM looks a media part up by its `uuid`, in a cache that cache_salt does not partition.
    for message in _list_objects(fields.get("messages")) + _list_objects(fields.get("input")):
        for part in _list_objects(message.get("content")) + _list_objects(message.get("output")):
            if part.get("uuid") is not None:
                part["uuid"] = f"{salt}/{part['uuid']}"


def _list_objects(value: object) -> list[JsonObject]:
    return [item for item in value if isinstance(item, dict)] if isinstance(value, list) else []
