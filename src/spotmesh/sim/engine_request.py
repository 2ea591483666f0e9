"""What the sleeping engine reads from a request's body."""

from typing import Annotated

import msgspec

from spotmesh.protocol.frames import Endpoint

DEFAULT_MAX_TOKENS = 16
_TokenLimit = Annotated[int, msgspec.Meta(ge=1)] | None


class _Body(msgspec.Struct, kw_only=True):
    max_tokens: _TokenLimit = None
    max_completion_tokens: _TokenLimit = None
    n: Annotated[int, msgspec.Meta(ge=1, le=1)] | None = None


class _ContentPart(msgspec.Struct):
    text: str


class _Message(msgspec.Struct):
    content: str | list[_ContentPart] | None = None

    def get_text(self) -> str:
        if isinstance(self.content, list):
            return "".join(part.text for part in self.content)
        return self.content or ""


class _ChatBody(_Body):
    messages: list[_Message]


class _CompletionsBody(_Body):
    prompt: str


_CHAT_DECODER = msgspec.json.Decoder(_ChatBody)
_COMPLETIONS_DECODER = msgspec.json.Decoder(_CompletionsBody)


def parse_body(endpoint: Endpoint, body: bytes) -> tuple[bytes, int]:
    """Return the prompt and max_tokens. Raises ValueError if the engine cannot serve the body."""
    request: _ChatBody | _CompletionsBody
    try:
        if endpoint == "chat":
            request = _CHAT_DECODER.decode(body)
            prompt = "".join([message.get_text() for message in request.messages])
        else:
            request = _COMPLETIONS_DECODER.decode(body)
            prompt = request.prompt
    except RecursionError:
        raise ValueError("the body is nested too deeply") from None
    return prompt.encode(), request.max_completion_tokens or request.max_tokens or DEFAULT_MAX_TOKENS


def encode_error(message: str) -> bytes:
    return msgspec.json.encode(
        {"error": {"message": message, "type": "invalid_request_error", "param": None, "code": None}}
    )
