"""Asks the server's own /v1/messages/count_tokens."""

import msgspec

from spotmesh.agent.answer.client_fields import decode_fields, remove_controls
from spotmesh.agent.answer.errors import EngineError
from spotmesh.agent.http_engine.client import ServerClient

COUNT_PATH = "/v1/messages/count_tokens"
_PROMPT_FIELDS = ("model", "system", "messages", "tools", "tool_choice", "thinking", "chat_template_kwargs")


class _TokenCount(msgspec.Struct):
    input_tokens: int


async def fetch_token_count(client: ServerClient, body: bytes) -> int:
    fields = remove_controls(decode_fields(body))
    reply = await client.fetch_body(
        COUNT_PATH, {name: fields[name] for name in _PROMPT_FIELDS if name in fields}
    )
    try:
        return msgspec.json.decode(reply, type=_TokenCount).input_tokens
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise EngineError(f"the reply of {COUNT_PATH} has no input_tokens") from None
