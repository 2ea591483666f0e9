"""Messages between a router worker and an agent. One link multiplexes all their streams.

Text crosses the link as *chunks*: the JSON-escaped content of one engine event, without quotes, followed by
a newline. Escaped JSON never contains a newline, so a worker turns any number of chunks into events with one
bytes.replace(), and the same bytes are the prefix from which a cut stream resumes.
"""

from typing import Literal

import msgspec

from spotmesh.protocol.control import AgentState

Endpoint = Literal["chat", "completions"]
CHUNK_TERMINATOR = b"\n"
STATUS_INTERVAL_S = 0.2
"""An idle agent repeats its Status after this time, so silence on a link is a failure."""


class Message(msgspec.Struct, array_like=True, gc=False):
    pass


class Start(Message, tag=0):
    stream_id: int
    request_id: str
    endpoint: Endpoint
    body: bytes
    """The client's JSON, unchanged."""
    prompt_token_count: int
    """Estimated from the size of the prompt and the prefix."""
    completion_id: str
    created: int
    is_resume: bool = False
    """The request was admitted earlier: it uses the agent's slack instead of credit."""
    prefix: str = ""
    """The answer so far. The engine continues after it and does not repeat it."""
    prefix_token_count: int = 0
    is_streaming: bool = True
    is_plain_text: bool = True
    """The answer is one choice of text that the engine emits token by token."""


class Cancel(Message, tag=1):
    stream_id: int


class SetFlushInterval(Message, tag=2):
    interval_s: float


class TokenSurplus(Message, tag=3):
    """The stream's chunks held this many more tokens than there were chunks."""

    stream_id: int
    token_count: int


class Event(Message, tag=4):
    """One line of JSON that is more than plain text. The stream sends no chunk after it and cannot resume."""

    stream_id: int
    payload: bytes


class Finish(Message, tag=5):
    """The answer is whole. The counts describe the original prompt and the whole answer."""

    stream_id: int
    finish_reason: str
    prompt_tokens: int
    completion_tokens: int
    marker_events: tuple[bytes, ...] = ()
    """If given, these JSON lines replace the finish and usage events that the router would compose."""


class Response(Message, tag=6):
    """The engine's whole JSON reply: 200 to a non-streaming request, or a 4xx that blames the request."""

    stream_id: int
    status: int
    body: bytes


class Cut(Message, tag=7):
    """The stream ended early. `rejected` and `handover` do not count against the replica."""

    stream_id: int
    cause: Literal["rejected", "handover", "engine_failure", "not_resumable"]


class Status(Message):
    slot_id: str
    revision: str
    state: AgentState
    stream_count: int
    prefill_wait_s: float
    speed: float
    remaining_s: float | None
    """Time until the agent hands its streams over, if it has a notice."""
    link_count: int
    received_start_count: int
    received_prompt_token_count: int
    start_limit: int
    """Credit: the agent accepts new requests until the link's total of Starts reaches this number."""
    prompt_token_limit: int


RouterMessage = Start | Cancel | SetFlushInterval
StreamMessage = TokenSurplus | Event | Finish | Response | Cut


class AgentFrame(Message):
    """Everything that an agent has for one worker. The chunks precede the messages."""

    stream_ids: list[int]
    chunks: list[bytes]
    messages: list[StreamMessage]
    status: Status | None


def encode_chunk(text: str) -> bytes:
    return msgspec.json.encode(text)[1:-1] + CHUNK_TERMINATOR


def decode_chunks(chunks: bytes | bytearray) -> str:
    return msgspec.json.decode(b'"' + chunks.replace(CHUNK_TERMINATOR, b"") + b'"', type=str)
