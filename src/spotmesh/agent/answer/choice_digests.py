"""Lets a replay resume a stream that passes through unread, such as one with several choices or logprobs.

A client concatenates each string and each array of a choice over the events. A replay groups its tokens into
other events, so only these concatenations are compared, each by its length and checksum.
"""

import zlib
from collections.abc import Iterator
from typing import Any

import msgspec

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.replay import ReplayDivergedError
from spotmesh.agent.answer.transcript import Digests

INCOMPARABLE_KEY = "incomparable"
"""The client has output whose grouping matters, such as the parts of a tool call."""
_ENDING_FIELDS = ("finish_reason", "stop_reason", "matched_stop")


def _iterate_sequences(parent: JsonObject, key: str) -> Iterator[tuple[str, JsonObject, str]]:
    """Yield the key of each non-empty string and array, with the object that holds it and its name there."""
    for name, value in list(parent.items()):
        if isinstance(value, dict):
            yield from _iterate_sequences(value, f"{key}.{name}")
        elif value and isinstance(value, str | list) and name not in _ENDING_FIELDS:
            yield f"{key}.{name}", parent, name


def _encode_sequence(key: str, sequence: str | list[Any]) -> bytes | None:
    """Log probabilities vary with the engine's batch, so only their tokens count. None if incomparable."""
    if isinstance(sequence, str):
        return sequence.encode()
    if ".logprobs." in key:
        items = (item.get("token") if isinstance(item, dict) else item for item in sequence)
        sequence = [item if isinstance(item, int | str) else None for item in items]
    elif not all(isinstance(item, int) for item in sequence):
        return None
    return b"".join(msgspec.json.encode(item) + b"," for item in sequence)


class ChoiceDigests:
    def __init__(self, expected: Digests) -> None:
        """expected describes what the client has. It is empty for a new answer."""
        if INCOMPARABLE_KEY in expected:
            raise NotResumableError("the client has output that no replay can be compared with")
        self._expected = dict(expected)
        """Those that the replay has not yet repeated in full."""
        self._digests: Digests = {}

    @property
    def is_replaying(self) -> bool:
        return bool(self._expected)

    def remove_repeated_output(self, choice: JsonObject) -> bool:
        """Remove from choice what the client has. Return whether anything remains."""
        choice_key, has_new_output = str(choice.get("index", 0)), bool(choice.get("finish_reason"))
        for key, parent, name in _iterate_sequences(choice, choice_key):
            if expected := self._expected.get(key):
                length = expected[0] - self._digests.get(key, (0, 0))[0]
                repeated, parent[name] = parent[name][:length], parent[name][length:]
                if (digest := self._extend_digest(key, repeated)) == expected:
                    del self._expected[key]
                elif digest is None or digest[0] >= expected[0]:
                    raise ReplayDivergedError("the replay differs from the prefix")
            has_new_output |= bool(parent[name])
            if name == "role" and not parent[name]:
                del parent[name]
        if has_new_output and any(key.startswith(f"{choice_key}.") for key in self._expected):
            raise ReplayDivergedError("the replay omits the end of the prefix")
        return has_new_output

    def add_choices(self, choices: list[JsonObject]) -> Digests:
        """Take those of an event that goes to the client. Return the digests that have changed."""
        changes = {}
        for choice in choices:
            for key, parent, name in _iterate_sequences(choice, str(choice.get("index", 0))):
                digest = self._extend_digest(key, parent[name])
                changes[key if digest else INCOMPARABLE_KEY] = digest or (0, 0)
        return changes

    def _extend_digest(self, key: str, sequence: str | list[Any]) -> tuple[int, int] | None:
        if (data := _encode_sequence(key, sequence)) is None:
            return None
        length, checksum = self._digests.get(key, (0, 0))
        digest = self._digests[key] = length + len(sequence), zlib.crc32(data, checksum)
        return digest
