"""Messages between a router worker and an agent. One link multiplexes all their streams.

The agent composes the bytes that the client receives, so a worker only writes them. With each output comes a
transcript entry, which the worker stores unread and returns if the answer must continue on another replica.
"""

from typing import Literal

import msgspec

from spotmesh.protocol.ledger import CheckpointBackup
from spotmesh.protocol.load import Endpoint as Endpoint
from spotmesh.protocol.load import Status, Warm, Workload
from spotmesh.protocol.usage import TokenUsage

CutCause = Literal[
    "rejected",
    "handover",
    "evicted",
    "unavailable",
    "engine_failure",
    "not_resumable",
    "not_retained",
    "continued",
    "expired",
    "superseded",
]
"""`unavailable`: the engine did not take the request. `engine_failure`: it did, and then failed or died.

An Attach is refused with `not_retained` if the service lost the answer, with `continued` if an earlier Attach
has learned that, and otherwise with `expired`, which allows no continuation. `superseded`: the client has
reconnected elsewhere, or has cancelled. Only a stream with a handle gets these four.
"""
STATUS_INTERVAL_S = 0.2
"""An idle agent repeats its Status after this time, so silence on a link is a failure."""
CHUNK_FORMAT = b"%x\r\n%b\r\n"
COUNT_TIMEOUT_S = 10.0
RECONNECT_GRACE_S = 3.0
"""A busy replica generates this long for a client that has no connection, but could continue elsewhere."""
RETENTION_S = 75.0
"""For a finished or detached answer. It covers a client's longest silence timeout and reconnect timeout."""


class Message(msgspec.Struct, array_like=True, gc=False):
    pass


class Start(Message, tag=0):
    stream_id: int
    request_id: str
    endpoint: Endpoint
    body: bytes
    """The client's JSON, unchanged."""
    workload: Workload
    completion_id: str
    created: int
    is_resume: bool = False
    """Another replica had accepted the request."""
    transcript: bytes = b""
    """The stream's earlier entries, concatenated. The engine continues after them."""
    is_streaming: bool = True
    accepts_fragments: bool = False
    """Agents of 0.3.0 send no Fragment without it. Later ones ignore it."""
    handle: bytes = b""
    """Random per Start. If set, the agent frames the output as records, and retains it for an Attach."""
    client_transcript_size: int | None = None
    """Set if the client asked for the resume. It supplied this many bytes of transcript."""
    first_prompt_details: bytes | None = None
    """From an earlier replica's PromptDetails, or empty. None if the worker does not decode that message."""
    traceparent: str = ""

    @property
    def api_key_id(self) -> int:
        return self.workload.api_key_id


class Cancel(Message, tag=1):
    stream_id: int


class SetFlushInterval(Message, tag=2):
    interval_s: float
    max_playout_s: float = 0.0
    """The longest time for which the worker holds AgentFrame.later_outputs. Those of 0.3.0 ignore them."""


class MarkNonResumable(Message, tag=3):
    """No replica can continue the stream's output, from this frame on."""

    stream_id: int
    may_resume: bool = False
    """A resume may succeed, or fail. So it is tried after a failure, but never to save time."""
    needs_replay: bool = False
    """With may_resume. The resume generates the answer again, so it is tried only once waiting has failed."""


class Stall(Message, tag=4):
    """The stream has had no token for duration_s, while the engine generated for others."""

    stream_id: int
    duration_s: float


class Finish(Message, tag=5):
    """The answer is whole. The counts are this engine's, for metrics."""

    stream_id: int
    end: bytes
    """The events of a stream's completion marker, or the body of a non-streaming reply."""
    prompt_tokens: int
    completion_tokens: int
    cached_tokens: int | None
    last_output: bytes = b""
    """An HTTP chunk of the text that was held until the end. It does not wait for the ledger's grant."""
    usage: TokenUsage | None = None
    """For the usage record."""
    output_size: int | None = None
    """The bytes of all chunks for stream_id, except last_output. Agents of 0.4.0 send None."""


class Response(Message, tag=6):
    """The engine blames the request. body is a JSON error object."""

    stream_id: int
    status: int
    body: bytes


class Cut(Message, tag=7):
    """The stream ended early."""

    stream_id: int
    cause: CutCause
    message: str = ""
    """The engine's reason, for the client. It may quote the prompt, so it is never logged."""
    withheld_token_count: int = 0
    """The tokens since the last output, which a resume generates again. 0 if the agent cannot tell."""


class Fragment(Message, tag=8):
    """Part of an encoded AgentFrame about this stream alone, which would delay the others if sent whole."""

    stream_id: int
    data: bytes
    is_last: bool


class Attach(Message, tag=9):
    """Take over a retained answer. This and the next two messages need Status.retains_answers."""

    stream_id: int
    handle: bytes
    offset: int
    """The bytes of records that the client has."""
    attach_number: int
    """The client counts its reconnects, so a delayed Attach cannot displace a later one."""
    is_recent: bool = False
    """The cursor is younger than RETENTION_S."""
    api_key_id: int = 0


class Detach(Message, tag=10):
    """The client's connection has ended, and the client may reconnect."""

    stream_id: int
    handle: bytes = b""
    settled_size: int = 0
    """The bytes of transcript that the worker has received, and so has recorded and charged."""


class Abandon(Message, tag=11):
    """The client has cancelled the answer, whichever worker owns it."""

    handle: bytes
    stream_id: int = 0
    """Asks for an Abandoned with this ID. Agents of 0.4.0 send none."""


class Abandoned(Message, tag=20):
    stream_id: int
    usage: TokenUsage | None = None
    """Of the output that went to workers. None if they have confirmed that they recorded all of it."""
    sent_token_count: int = 0
    """As UsageRecord.sent_tokens."""


class Attached(Message, tag=13):
    """The reply to Attach. After output, the client has exactly what transcript describes."""

    stream_id: int
    output: bytes
    transcript: bytes
    client_transcript_size: int | None
    unsettled_size: int = 0
    """The bytes at the end of transcript for which no earlier worker charges the key's limit."""
    is_settled: bool = False
    """An earlier worker has had the Finish, and has charged the whole answer."""


class PromptDetails(Message, tag=15):
    """What the first engine had cached of the prompt. The worker returns it unread with a resume."""

    stream_id: int
    details: bytes


class CountTokens(Message, tag=16):
    """Needs Status.counts_tokens. The reply is a Response, with status 200 on success, or a Cut."""

    stream_id: int
    body: bytes
    api_key_id: int = 0


RouterMessage = (
    Start | Cancel | SetFlushInterval | Warm | Attach | Detach | Abandon | CheckpointBackup | CountTokens
)
StreamMessage = (
    MarkNonResumable | Stall | Finish | Response | Cut | Fragment | Attached | PromptDetails | Abandoned
)


class AgentFrame(Message):
    """Everything that an agent has for one worker. The outputs precede the messages."""

    stream_ids: list[int]
    """Without repeats."""
    outputs: list[bytes]
    """For each stream, an HTTP chunk of whole events, or nothing. Even nothing marks the first token."""
    transcript: bytes
    """encode_entries() of one entry per stream."""
    messages: list[StreamMessage]
    status: Status | None
    is_urgent: bool = False
    """The outputs skip the worker's send queue. Only a stream's first outputs may be urgent."""
    later_outputs: list[dict[int, bytes]] = []
    """For each of the next flushes, further chunks by stream ID. The transcript describes them too."""
    held_count: int = 0
    """Of the next flushes, those for which earlier frames had later_outputs. All before them are due now.

    It applies only if the frame has stream_ids and is not urgent."""
    next_flush_s: float = 0.0
    """The time until the first of the next flushes."""
    output_sizes: list[int] = []
    """For each stream, the bytes of all its chunks so far, with later_outputs and Attached.output.

    The worker writes a chunk only if it lacks no earlier one. Agents of 0.4.0 send an empty list."""
    transcript_sizes: list[int] = []
    """Likewise for its transcript, including the part in Start or Attached."""


encode_entries = msgspec.msgpack.Encoder().encode
decode_entries = msgspec.msgpack.Decoder(list[bytes]).decode


def merge_outputs(earlier: dict[int, bytes], later: dict[int, bytes]) -> dict[int, bytes]:
    """Concatenate by stream ID. The result is one of the arguments."""
    if not earlier:
        return later
    for stream_id, data in later.items():
        earlier[stream_id] = earlier.get(stream_id, b"") + data
    return earlier


def format_chunk(data: bytes) -> bytes:
    """Frame data, which must not be empty, for HTTP's chunked transfer coding."""
    return CHUNK_FORMAT % (len(data), data)
