"""One engine process's log: a memory-mapped header, then fixed-width records.

Neither is buffered in the process, so the log is exact after SIGKILL.
"""

import enum
import hashlib
import mmap
import os
import struct
import time
from pathlib import Path

HEADER = struct.Struct("<QQQQ")
"""Tokens generated, records written, prompt tokens, and how many of those were cached."""
RECORD = struct.Struct("<BdQf")
RECORD_FIELDS = [("kind", "u1"), ("time", "<f8"), ("request_key", "<u8"), ("delay_s", "<f4")]
RESIDENCY_FIELD = b'{"simulated_residency":'
"""Begins the body of a client with a residency limit. Its value indexes Scenario.geographies."""
_COUNTER = struct.Struct("<Q")
_PROMPT_COUNTERS = struct.Struct("<QQ")


class EngineEvent(enum.IntEnum):
    LOAD = 1
    READY = 2
    CRASH = 3
    STOP = 4
    UNHEALTHY = 5
    """The health check stopped answering."""
    HEALTHY = 6
    START = 7
    """delay_s is the wait in the prefill queue."""
    RESUME = 8
    """Like START, for a request that the router says it had admitted earlier."""
    CANCEL = 9
    CALL = 10
    """The request's first token inside a tool call."""
    KV_WAIT = 11
    """The request starts after delay_s of waiting for KV memory."""
    FIRST_TOKEN = 12
    """delay_s is the time for which the agent had held the request before START."""
    FINISH = 13
    """delay_s is the time since FIRST_TOKEN beyond that of the rated speed."""
    STALL = 14
    """The process, which the engine shares with its agent, ran a timer delay_s late."""
    SLOW_FLUSH = 15
    """The request's worker has asked for its tokens only every delay_s. Repeated while that lasts."""
    RESIDENT_PROMPT = 16
    """Any request, also for warming, whose body has RESIDENCY_FIELD. delay_s is that field's value."""


def compute_request_key(request_id: str) -> int:
    """Return the 64 bits that identify a request in histories and engine logs."""
    return int.from_bytes(hashlib.blake2b(request_id.encode(), digest_size=8).digest(), "little")


class EngineLogWriter:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o644)
        os.write(self._descriptor, bytes(HEADER.size))
        self._header = mmap.mmap(self._descriptor, HEADER.size)
        self.token_count = 0
        self._record_count = 0
        self._prompt_tokens = 0
        self._cached_tokens = 0

    def write(
        self, kind: EngineEvent, request_key: int = 0, delay_s: float = 0.0, *, at: float | None = None
    ) -> None:
        os.write(self._descriptor, RECORD.pack(kind, time.time() if at is None else at, request_key, delay_s))
        self._record_count += 1
        _COUNTER.pack_into(self._header, _COUNTER.size, self._record_count)

    def add_tokens(self, token_count: int) -> None:
        self.token_count += token_count
        _COUNTER.pack_into(self._header, 0, self.token_count)

    def add_prompt_tokens(self, prompt_tokens: int, cached_tokens: int) -> None:
        """Call once per prefill. prompt_tokens includes cached_tokens."""
        self._prompt_tokens += prompt_tokens
        self._cached_tokens += cached_tokens
        _PROMPT_COUNTERS.pack_into(self._header, 2 * _COUNTER.size, self._prompt_tokens, self._cached_tokens)

    def close(self) -> None:
        self._header.close()
        os.close(self._descriptor)
