"""What an audit observes. Times are Unix seconds."""

import zlib
from dataclasses import dataclass, field
from typing import Literal

Ending = Literal["clean", "broken", "timeout", "hang_up", "connect_failed"]


@dataclass
class Request:
    request_id: str | None
    prompt: str
    max_tokens: int
    tenant: str = "light"
    is_chat: bool = True
    is_streaming: bool = True

    def compute_expected_text(self):
        state, tokens = zlib.crc32(self.prompt.encode()), []
        for _ in range(self.max_tokens):
            tokens.append(f" {state & 0xFFFF:04x}")
            state = zlib.crc32(tokens[-1].encode(), state)
        return "".join(tokens)


@dataclass
class Attempt:
    request: Request
    router: str
    sent_at: float
    ended_at: float = 0.0
    ending: Ending = "connect_failed"
    """`clean` if HTTP's framing says that the body is whole."""
    status: int | None = None
    headers: dict[str, str] = field(default_factory=dict)
    text: str = ""
    first_content_at: float | None = None
    longest_gap_s: float = 0.0
    is_slow_reader: bool = False
    marker_parts: list[str] = field(default_factory=list)
    """Those of `finish_reason`, `usage` and `done` that arrived."""
    completion_tokens: int | None = None
    error_code: str | None = None

    @property
    def is_marked_complete(self):
        """A client may act on any part of the marker."""
        return bool(self.marker_parts)


@dataclass
class Fault:
    role: str
    started_at: float
    ended_at: float
    router: str | None = None
    """The router that was killed or paused."""


@dataclass
class StatusSample:
    requested_at: float
    answered_at: float
    status: dict


@dataclass
class Record:
    service: dict
    """The scenario's `service` section."""
    load_time_s: float
    start_time: float
    attempts: list[Attempt] = field(default_factory=list)
    final_attempts: list[Attempt] = field(default_factory=list)
    """One new request per router, after the faults."""
    faults: list[Fault] = field(default_factory=list)
    samples: list[StatusSample] = field(default_factory=list)
    market_events: list[dict] = field(default_factory=list)
    leaked_pids: list[int] = field(default_factory=list)
    """Replica processes that outlived the cluster."""
    peak_load_per_core: float = 0.0
