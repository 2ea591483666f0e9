"""Decodes a server's JSON without building the millions of objects that log probabilities can have."""

import asyncio
import time
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
from msgspec import Raw

from spotmesh.agent.answer.deltas import JsonObject

MIN_LARGE_BYTES = 256 << 10
"""Decoding takes about 25 ms per MiB, and skipping a value under 1 ms."""
_UNREAD_FIELDS = frozenset({"logprobs", "prompt_logprobs", "hidden_states", "completion_probabilities"})

_decode_object = msgspec.json.Decoder(JsonObject).decode
_split_object = msgspec.json.Decoder(dict[str, Raw]).decode
_split_value = msgspec.json.Decoder(dict[str, Raw] | list[dict[str, Raw]]).decode

Result = TypeVar("Result")


def decode_object(payload: bytes) -> JsonObject:
    """Large values of _UNREAD_FIELDS stay encoded, as Raw. Invalid UTF-8 in other values is replaced."""
    try:
        return _decode_utf8(payload)
    except UnicodeDecodeError:
        return _decode_utf8(payload.decode(errors="replace").encode())


async def run_step(step: Callable[[], Result]) -> Result:
    """Run step, then leave the event loop to the other streams for as long as it took."""
    started_at = time.monotonic()
    result = step()
    await asyncio.sleep(time.monotonic() - started_at)
    return result


def _decode_utf8(payload: bytes) -> JsonObject:
    return (
        _decode_object(payload) if len(payload) < MIN_LARGE_BYTES else _decode_fields(_split_object(payload))
    )


def _decode_fields(fields: dict[str, Raw]) -> JsonObject:
    return {name: _decode_value(name, value) for name, value in fields.items()}


def _decode_value(name: str, value: Raw) -> Any:
    if len(value) < MIN_LARGE_BYTES:
        return msgspec.json.decode(value)
    if name in _UNREAD_FIELDS:
        return value
    try:
        parts = _split_value(value)
    except msgspec.ValidationError:
        return msgspec.json.decode(value)
    return _decode_fields(parts) if isinstance(parts, dict) else list(map(_decode_fields, parts))
