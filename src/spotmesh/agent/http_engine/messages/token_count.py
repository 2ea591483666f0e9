"""Counts the prompt of /v1/messages without running the model."""

from typing import TypeVar

import msgspec

from spotmesh.agent.answer.client_fields import decode_fields, remove_controls
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import EngineError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.messages.request import translate_request

COUNT_PATH = "/v1/messages/count_tokens"
_PROMPT_FIELDS = (
    *("model", "system", "messages", "tools", "tool_choice"),
    *("thinking", "context_management", "chat_template_kwargs"),
)
_T = TypeVar("_T")


async def fetch_token_count(client: ServerClient, body: bytes, traits: EngineTraits) -> int:
    """Count the chat that the agent would send. The server's own translation gives another prompt.

    Only a server that cannot tokenize a chat gets the request at COUNT_PATH.
    """
    fields = remove_controls(decode_fields(body), traits.allowed_fields)
    fields = {name: fields[name] for name in _PROMPT_FIELDS if name in fields}
    if not (traits.has_tokenizer and traits.server_name in ("vllm", "llamacpp")):
        return await _fetch_field(client, COUNT_PATH, fields, "input_tokens", int)
    chat_fields = translate_request(msgspec.json.encode(fields), traits)
    if traits.server_name == "llamacpp":
        prompt = await _fetch_field(client, "/apply-template", chat_fields, "prompt", str)
        chat_fields = {"content": prompt, "add_special": True, "parse_special": True}
    return len(await _fetch_field(client, "/tokenize", chat_fields, "tokens", list))


async def _fetch_field(client: ServerClient, path: str, fields: JsonObject, name: str, kind: type[_T]) -> _T:
    reply = await client.fetch_body(path, fields)
    try:
        return msgspec.convert(msgspec.json.decode(reply, type=JsonObject).get(name), kind)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise EngineError(f"the reply of {path} has no {name}") from None
