"""Resumes an answer that passes through unread, by generating it again and omitting the client's events.

The transcript begins with a seal, so that no agent continues it from text. Each later entry holds a choice's
index and the checksum of one event. The engine may interleave the choices differently in a replay.
"""

import zlib
from collections import defaultdict, deque

import msgspec

from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.replay import ReplayDivergedError
from spotmesh.agent.answer.transcript import SEAL_ENTRY, Entry, encode_entry

MAX_EVENT_COUNT = 1 << 16
"""Keeps the transcript below 3 MB, however many choices there are."""


class EventReplay:
    """The constructor and the methods raise NotResumableError."""

    def __init__(self, transcript: bytes) -> None:
        self._checksums_by_index: dict[int, deque[int]] = defaultdict(deque)
        self._event_count = 0
        for line in transcript.removeprefix(SEAL_ENTRY).splitlines():
            match msgspec.json.decode(line):
                case [0, {}, [int(index), int(checksum)], *_]:
                    self._checksums_by_index[index].append(checksum)
                    self._event_count += 1
                case _:
                    raise NotResumableError("the client has output that cannot be replayed")
        if transcript and not self._event_count:
            raise NotResumableError("the client has output that cannot be replayed")

    @property
    def is_full(self) -> bool:
        return self._event_count >= MAX_EVENT_COUNT

    def skip_event(self, index: int, output: object) -> bool:
        """Return whether the client has this event."""
        if not (checksums := self._checksums_by_index[index]):
            return False
        if checksums.popleft() != _compute_checksum(output):
            raise ReplayDivergedError("the replay differs from the client's events")
        return True

    def record_event(self, index: int, output: object) -> bytes:
        """Return what an event for the client adds to the transcript."""
        self._event_count += 1
        entry = encode_entry(Entry(0, {}, [index, _compute_checksum(output)]))
        return SEAL_ENTRY + entry if self._event_count == 1 else entry

    def check_end(self) -> None:
        if any(self._checksums_by_index.values()):
            raise ReplayDivergedError("the replay ended inside the client's events")


def _compute_checksum(output: object) -> int:
    return zlib.crc32(msgspec.json.encode(output))
