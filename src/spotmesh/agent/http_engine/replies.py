"""The parts of a server's replies that the agent interprets. All other fields pass through."""

from typing import Any

import msgspec

from spotmesh.agent.http_engine.errors import RequestRejectedError, UpstreamError

JsonObject = dict[str, Any]

COMPLETE_FINISH_REASONS = frozenset(
    {"stop", "length", "tool_calls", "function_call", "content_filter"}
    | {"repetition", "eos_token", "stop_sequence"}  # vLLM and TGI
)
"""An allowlist, because servers report a shutdown as `abort`, `error` or `server_interrupted` under a 200."""

REPLICA_FAULT_STATUSES = frozenset({401, 403, 407, 408, 429})
"""These concern the agent's credentials or the server's load, and not the client's request."""

MAX_ERROR_MESSAGE_LENGTH = 1000


class Usage(msgspec.Struct):
    prompt_tokens: int = 0
    completion_tokens: int = 0


class Timings(msgspec.Struct):
    predicted_n: int | None = None


class Choice(msgspec.Struct):
    index: int = 0
    finish_reason: str | None = None
    text: str | None = None
    delta: JsonObject | None = None

    def get_text(self) -> str:
        content = (self.delta or {}).get("content", self.text)
        return content if isinstance(content, str) else ""


class Reply(msgspec.Struct):
    """One event of a stream, or a whole non-streaming reply."""

    choices: list[Choice] | None = None
    usage: Usage | None = None
    timings: Timings | None = None

    def get_generated_token_count(self) -> int | None:
        """Return the server's running total, if this event carries one."""
        if self.usage:
            return self.usage.completion_tokens
        return self.timings.predicted_n if self.timings else None


def create_status_error(status: int, body: bytes) -> Exception:
    if not 400 <= status < 500 or status in REPLICA_FAULT_STATUSES:
        return UpstreamError(f"the server replied with status {status}")
    try:
        fields = msgspec.json.decode(body, type=JsonObject)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        fields = {}
    error = fields.get("error")
    if not isinstance(error, dict):
        message = error or fields.get("message") or body.decode(errors="replace")
        error = {
            "message": str(message)[:MAX_ERROR_MESSAGE_LENGTH],
            "type": "invalid_request_error",
            "param": None,
            "code": None,
        }
    return RequestRejectedError(status, msgspec.json.encode({"error": error}))


def parse_reply(payload: bytes) -> tuple[JsonObject, Reply]:
    """Return all fields and a typed view of them. Raise if payload is malformed, an error or an abort."""
    try:
        fields = msgspec.json.decode(payload, type=JsonObject)
        reply = msgspec.convert(fields, Reply)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise UpstreamError(f"the server sent a malformed reply ({type(error).__name__})") from None
    if fields.get("error") or fields.get("object") == "error":
        details = fields.get("error") or fields
        code = details.get("code") if isinstance(details, dict) else None
        raise create_status_error(code if isinstance(code, int) else 500, payload)
    for choice in reply.choices or ():
        if choice.finish_reason and choice.finish_reason not in COMPLETE_FINISH_REASONS:
            raise UpstreamError(f"the server ended the answer with finish_reason {choice.finish_reason!r}")
    return fields, reply
