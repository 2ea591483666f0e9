"""What an audit observes. Times are Unix seconds."""

import math
import zlib
from dataclasses import dataclass, field
from typing import Literal

Ending = Literal["clean", "broken", "timeout", "hang_up", "connect_failed"]
Kind = Literal["chat", "completion", "stop", "tools", "reasoning"]
COMPLETION_KINDS = ("completion", "stop")
TOOL_NAME = "write_file"


@dataclass
class Request:
    request_id: str | None
    prompt: str
    max_tokens: int
    tenant: str = "light"
    kind: Kind = "chat"
    is_streaming: bool = True
    is_flex: bool = False
    history: list[str] = field(default_factory=list)
    """A chat's earlier messages, the user's and the assistant's in turn."""
    key_name: str = ""
    """Of its API key. The harness's own key has none."""

    def encode_whole_prompt(self):
        return "".join([*self.history, self.prompt]).encode()

    def count_prompt_tokens(self):
        return math.ceil(len(self.encode_whole_prompt()) / 4)

    def compute_expected_texts(self):
        """Return the text of each label, in the order of the answer."""
        state, tokens = zlib.crc32(self.encode_whole_prompt()), []
        for _ in range(self.max_tokens):
            tokens.append(f" {state & 0xFFFF:04x}")
            state = zlib.crc32(tokens[-1].encode(), state)
        first, second = "".join(tokens[: self.max_tokens // 2]), "".join(tokens[self.max_tokens // 2 :])
        texts = {
            "tools": {"content": first, "call": f'{TOOL_NAME}{{"text":"{second}"}}'},
            "reasoning": {"reasoning_content": first, "content": second},
        }.get(self.kind, {"content": first + second})
        return {label: text for label, text in texts.items() if text}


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
    texts: dict[str, str] = field(default_factory=dict)
    """By label, in order of arrival. That of `call` is the tool's name and its arguments."""
    role: str = ""
    """Concatenated over all events, as the SDKs do."""
    completion_ids: list[str] = field(default_factory=list)
    comment_count: int = 0
    first_content_at: float | None = None
    longest_gap_s: float = 0.0
    is_slow_reader: bool = False
    marker_parts: list[str] = field(default_factory=list)
    """Those of `call`, `finish_reason`, `usage` and `done` that arrived."""
    finish_reason: str | None = None
    token_counts: list[int] | None = None
    """Of the prompt and of the answer."""
    cached_token_count: int = 0
    """Of the prompt, by the answer's usage."""
    error_code: str | None = None
    machine_ids: list[str] = field(default_factory=list)
    """The machines whose engines logged the request's ID during the attempt."""
    has_transport: bool = False
    cuts: list[Literal["before_reply", "during_reply"]] = field(default_factory=list)
    """The exchanges of a transport that the audit has cut."""

    @property
    def is_rate_limited(self):
        return self.error_code == "rate_limit_exceeded"

    @property
    def token_count(self):
        return sum(text.count(" ") for text in self.texts.values())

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
    """The router that was killed, paused or throttled."""
    regions: list[str] = field(default_factory=list)
    """For the role `hang`, where all engines hang. For `boot`, where no new one becomes ready."""
    machine_ids: list[str] = field(default_factory=list)
    """The replicas that were killed, paused, slowed, reclaimed or partitioned."""
    cut_routers: list[str] = field(default_factory=list)
    """The routers that were partitioned."""
    cut_from: str | None = None
    """The only role or geography that they lost, if they kept the others."""


@dataclass
class StatusSample:
    requested_at: float
    answered_at: float
    status: dict


@dataclass
class CommandResult:
    name: str
    exit_code: int
    output: str


@dataclass
class Record:
    service: dict
    """The scenario's `service` section."""
    replica: dict
    """Its `replica` section."""
    start_time: float
    attempts: list[Attempt] = field(default_factory=list)
    final_attempts: list[Attempt] = field(default_factory=list)
    """One new request per router, after the faults."""
    faults: list[Fault] = field(default_factory=list)
    samples: list[StatusSample] = field(default_factory=list)
    market_events: list[dict] = field(default_factory=list)
    leaked_pids: list[int] = field(default_factory=list)
    """Replica processes that outlived the cluster."""
    logged_errors: list[str] = field(default_factory=list)
    """The tracebacks and internal errors in every process's log."""
    exits: list[str] = field(default_factory=list)
    """The name of each process that ended before the cluster did. A worker's is `ROUTER worker`."""
    planned_exits: list[str] = field(default_factory=list)
    """Each excuses one of exits."""
    peak_load_per_core: float = 0.0
    commands: list[CommandResult] = field(default_factory=list)
    limits_by_key_name: dict[str, dict[str, int]] = field(default_factory=dict)
    usage_records: list[dict] | None = None
    """The routers' lines of the type `request`, or None if the case has no usage records."""
    bill_rows: list[dict] = field(default_factory=list)
    """The output of `spotmesh usage`."""
    feature_counts: dict[str, int] = field(default_factory=dict)
    """How often the run exercised each feature of its case."""
