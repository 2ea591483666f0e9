"""Measures how a server continues an assistant message, which depends on its version and chat template.

The signal is usage.prompt_tokens, so that no result depends on what the model generates.
"""

from collections.abc import Awaitable, Callable

from spotmesh.agent.http_engine.errors import RequestRejectedError
from spotmesh.agent.http_engine.replies import JsonObject, Reply
from spotmesh.agent.http_engine.request import CONTINUATION_FIELDS, ChatContinuation
from spotmesh.protocol.frames import Endpoint

FetchReply = Callable[[Endpoint, JsonObject], Awaitable[Reply]]

QUESTION = {"role": "user", "content": "Count."}
PREFIX = "one two three"
PREFIX_TOKEN_COUNTS = (3, 4)
"""Closing the message and opening another adds at least two more tokens."""


async def probe_server(fetch_reply: FetchReply) -> ChatContinuation:
    """Raise UpstreamError or RequestRejectedError if neither endpoint generates a token."""

    async def continue_message(content: str) -> Reply:
        messages = [QUESTION, {"role": "assistant", "content": content}]
        try:
            return await fetch_reply("chat", {"messages": messages, **CONTINUATION_FIELDS})
        except RequestRejectedError:
            return Reply()

    try:
        unprefixed = await fetch_reply("chat", {"messages": [QUESTION]})
    except RequestRejectedError:
        # A base model has no chat template.
        await fetch_reply("completions", {"prompt": PREFIX})
        return ChatContinuation()
    prefixed = await continue_message(PREFIX)
    if not (unprefixed.usage and prefixed.usage and prefixed.choices):
        return ChatContinuation()
    prefixed_token_count = prefixed.usage.prompt_tokens
    padded_usage = (await continue_message(PREFIX + "\n")).usage
    return ChatContinuation(
        is_supported=prefixed_token_count - unprefixed.usage.prompt_tokens in PREFIX_TOKEN_COUNTS,
        echoes_prefix=prefixed.choices[0].get_text().startswith(PREFIX),
        keeps_trailing_whitespace=bool(padded_usage and padded_usage.prompt_tokens > prefixed_token_count),
    )
