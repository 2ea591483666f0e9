"""Composes OpenAI's events and response bodies from chunks (see frames.py)."""

import msgspec

from spotmesh.protocol.frames import CHUNK_TERMINATOR, Endpoint, Finish

DONE_EVENT = b"data: [DONE]\n\n"

_HEAD = b'{"id":"%b","object":"%b","created":%d,"model":%b,"choices":['
_USAGE = b'"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d}}'


class _Dialect(msgspec.Struct, frozen=True):
    """Each `*_start` ends inside the JSON string that holds the text, and text_end closes it."""

    event_object: bytes
    body_object: bytes
    first_event_start: bytes
    event_start: bytes
    body_start: bytes
    text_end: bytes
    empty_choice: bytes


_DIALECTS: dict[Endpoint, _Dialect] = {
    "chat": _Dialect(
        event_object=b"chat.completion.chunk",
        body_object=b"chat.completion",
        first_event_start=b'{"index":0,"delta":{"role":"assistant","content":"',
        event_start=b'{"index":0,"delta":{"content":"',
        body_start=b'{"index":0,"message":{"role":"assistant","content":"',
        text_end=b'"}',
        empty_choice=b'{"index":0,"delta":{}',
    ),
    "completions": _Dialect(
        event_object=b"text_completion",
        body_object=b"text_completion",
        first_event_start=b'{"index":0,"text":"',
        event_start=b'{"index":0,"text":"',
        body_start=b'{"index":0,"text":"',
        text_end=b'"',
        empty_choice=b'{"index":0,"text":""',
    ),
}


def format_event(payload: bytes) -> bytes:
    return b"data: %b\n\n" % payload


def _format_usage(finish: Finish) -> bytes:
    total_tokens = finish.prompt_tokens + finish.completion_tokens
    return _USAGE % (finish.prompt_tokens, finish.completion_tokens, total_tokens)


class AnswerFormat:
    """The identity of one answer, which stays the same when its stream moves to another replica."""

    __slots__ = ("_dialect", "_model_json", "completion_id", "created")

    def __init__(self, endpoint: Endpoint, completion_id: str, created: int, model_json: bytes) -> None:
        self.completion_id = completion_id
        self.created = created
        self._dialect = _DIALECTS[endpoint]
        self._model_json = model_json

    def get_event_affixes(self) -> tuple[bytes, bytes, bytes]:
        """Return what precedes the first chunk, what precedes each later one, and what follows each."""
        dialect = self._dialect
        head = b"data: " + self._format_head(dialect.event_object)
        suffix = dialect.text_end + b',"finish_reason":null}]}\n\n'
        return head + dialect.first_event_start, head + dialect.event_start, suffix

    def format_marker(self, finish: Finish, includes_usage: bool) -> bytes:
        """Return the events that mark the answer complete."""
        if finish.marker_events:
            return b"".join(map(format_event, finish.marker_events)) + DONE_EVENT
        head = self._format_head(self._dialect.event_object)
        reason = msgspec.json.encode(finish.finish_reason)
        marker = b'data: %b%b,"finish_reason":%b}]}\n\n' % (head, self._dialect.empty_choice, reason)
        if includes_usage:
            marker += b"data: %b],%b\n\n" % (head, _format_usage(finish))
        return marker + DONE_EVENT

    def format_body(self, chunks: bytes, finish: Finish) -> bytes:
        dialect = self._dialect
        return b'%b%b%b%b,"logprobs":null,"finish_reason":%b}],%b' % (
            self._format_head(dialect.body_object),
            dialect.body_start,
            chunks.replace(CHUNK_TERMINATOR, b""),
            dialect.text_end,
            msgspec.json.encode(finish.finish_reason),
            _format_usage(finish),
        )

    def _format_head(self, object_name: bytes) -> bytes:
        return _HEAD % (self.completion_id.encode(), object_name, self.created, self._model_json)
