"""Measures how a server continues an assistant message, which depends on its version and chat template.

No result depends on what the model generates. The requests are streams, as resumes are, because llama.cpp
repeats the message in a non-streaming reply but not in a stream.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from spotmesh.agent.http_engine.errors import RequestRejectedError, UpstreamError
from spotmesh.agent.http_engine.replies import JsonObject, parse_reply
from spotmesh.agent.http_engine.request import CONTINUATION_FIELDS, ServerTraits
from spotmesh.agent.http_engine.sse import DONE_PAYLOAD, EventParser
from spotmesh.protocol.frames import Endpoint

FetchBody = Callable[[Endpoint, JsonObject], Awaitable[bytes]]

COMMON_FIELDS = {"max_tokens": 1, "stream": True, "stream_options": {"include_usage": True}}
QUESTION = {"role": "user", "content": "Count."}
PREFIX = "one two three"
PREFIX_TOKEN_COUNTS = (3, 4)
"""Closing the message and opening another adds at least two more tokens."""


class ProbeResult(NamedTuple):
    text: str = ""
    prompt_token_count: int = 0
    """0 if the server rejected the request or reported no usage."""
    has_timings: bool = False


def _parse_stream(body: bytes) -> ProbeResult:
    payloads = EventParser().parse_bytes(body)
    if not payloads or payloads[-1] != DONE_PAYLOAD:
        raise UpstreamError("the stream ended before [DONE]")
    replies = [parse_reply(payload)[1] for payload in payloads[:-1]]
    return ProbeResult(
        "".join(choice.get_text() for reply in replies for choice in reply.choices or ()),
        max((reply.usage.prompt_tokens for reply in replies if reply.usage), default=0),
        any(reply.timings for reply in replies),
    )


async def probe_server(fetch_body: FetchBody, model: str) -> ServerTraits:
    """Raise UpstreamError or RequestRejectedError if neither endpoint generates a token."""

    async def generate_token(endpoint: Endpoint, fields: JsonObject) -> ProbeResult:
        return _parse_stream(await fetch_body(endpoint, {"model": model, **COMMON_FIELDS, **fields}))

    async def continue_message(content: str) -> ProbeResult:
        messages = [QUESTION, {"role": "assistant", "content": content}]
        try:
            return await generate_token("chat", {"messages": messages, **CONTINUATION_FIELDS})
        except RequestRejectedError:
            return ProbeResult()

    try:
        unprefixed = await generate_token("chat", {"messages": [QUESTION]})
    except RequestRejectedError:
        # A base model has no chat template.
        return ServerTraits(has_timings=(await generate_token("completions", {"prompt": PREFIX})).has_timings)
    prefixed = await continue_message(PREFIX)
    padded = await continue_message(PREFIX + "\n")
    return ServerTraits(
        continues_messages=prefixed.prompt_token_count - unprefixed.prompt_token_count in PREFIX_TOKEN_COUNTS,
        echoes_prefix=prefixed.text.startswith(PREFIX),
        keeps_trailing_whitespace=padded.prompt_token_count > prefixed.prompt_token_count,
        has_timings=unprefixed.has_timings,
    )
