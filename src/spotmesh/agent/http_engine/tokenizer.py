"""Asks the server how it would read generated text that returns to it in a prompt."""

import re

import msgspec

from spotmesh.agent.answer.errors import (
    EngineError,
    EngineUnavailableError,
    NotResumableError,
    RequestRejectedError,
)
from spotmesh.agent.http_engine.client import ServerClient

_find_tags = re.compile(r"(?=(<[^<>\s]{1,60}>|\[[^\[\]\s]{1,60}\]))").findall
"""Also finds a tag inside another."""
is_conventional_special_token = re.compile(r"<[|\uff5c].+[|\uff5c]>").fullmatch
_CONTEXT_TOKEN_COUNT = 8


class _Tokenized(msgspec.Struct):
    tokens: list[int]


async def fetch_token_ids(client: ServerClient, text: str, *, parse_special: bool = False) -> list[int]:
    """`content` and `parse_special` are llama.cpp's fields, and the others vLLM's."""
    fields = {"model": client.model, "prompt": text, "add_special_tokens": False}
    body = await client.fetch_body("/tokenize", fields | {"content": text, "parse_special": parse_special})
    try:
        return msgspec.json.decode(body, type=_Tokenized).tokens
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise EngineError("the reply of /tokenize has no tokens") from None


async def tokenize_suffix(client: ServerClient, prompt_ids: list[int], text: str) -> list[int]:
    """Return token IDs that add exactly text to prompt_ids. Some tokenizers put a space before any text."""
    context_ids = prompt_ids[-_CONTEXT_TOKEN_COUNT:]
    expected_text = await client.fetch_token_text(context_ids) + text
    for candidate in dict.fromkeys([text, text.removeprefix(" ")]):
        token_ids = await fetch_token_ids(client, candidate)
        if await client.fetch_token_text(context_ids + token_ids) == expected_text:
            return token_ids
    raise NotResumableError("the prefix's token IDs do not reproduce its text")


async def has_special_token(client: ServerClient, text: str) -> bool:
    """Return whether text spells a token such as `<|im_end|>`, which in a prompt would end the turn."""
    tags = dict.fromkeys(_find_tags(text))
    if not tags:
        return False
    joined_tags = " ".join(tags)
    try:
        parsed_ids = await fetch_token_ids(client, joined_tags, parse_special=True)
        if parsed_ids != await fetch_token_ids(client, joined_tags):
            return True
        # vLLM parses special tokens in any case, and does not say which they are.
        for tag in filter(is_conventional_special_token, tags):
            if len(await fetch_token_ids(client, tag)) == 1:
                return True
    except EngineUnavailableError:
        raise
    except (EngineError, RequestRejectedError):
        return any(map(is_conventional_special_token, tags))
    return False
