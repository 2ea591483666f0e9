"""What a client has received, as JSON lines. Routers store it unread and return it with a resume."""

import functools
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Literal

import msgspec

from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, TEXT_LABELS
from spotmesh.agent.answer.errors import NotResumableError

SEAL_ENTRY = b'"seal"\n'
"""The client has output that no engine can continue. The entries that follow have only counts."""
RESTART_ENTRY = b'"restart"\n'
"""The preceding entries are void. Only a non-streaming answer can start again."""

Digests = dict[str, tuple[int, int]]
"""The length and the checksum of each sequence that a client has (choice_digests.py)."""


class Entry(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    token_count: int
    """Negative if it withdraws tokens whose text was not delivered."""
    texts: str | dict[str, str]
    """By label. A string is content."""
    token_ids: list[int] = []
    prompt_tokens: int = 0
    """The engine's count for the client's prompt, in the first entry."""
    may_hide_tokens: bool = False
    hidden_texts: dict[str, str] = {}
    """Reasoning that the client must not see."""
    cached_tokens: int | None = None
    """The first engine's count, in the first entry."""
    lacks_counts: bool = False
    """In the first entry of an engine whose events do not say how many tokens they hold."""
    digests: Digests = {}
    """Of a stream that passes through, those that this entry's events have changed."""


@dataclass
class Prefix:
    """The answer so far."""

    texts: dict[str, str] = field(default_factory=dict)
    last_label: str = CONTENT
    token_count: int = 0
    token_ids: list[int] = field(default_factory=list)
    prompt_tokens: int = 0
    """0 if the engine did not report it in time."""
    cached_tokens: int | None = None
    """None if the first engine did not report it in time. It outlasts a restart."""
    labels: list[str] = field(default_factory=list)
    """The label of each run of text, in order."""
    may_hide_tokens: bool = False
    """token_count may include tokens that follow the text."""
    lacks_counts: bool = False
    """token_count may count an event of several tokens as one."""
    digests: Digests = field(default_factory=dict)
    has_output: bool = False
    is_sealed: bool = False
    has_reasoning_after_content: bool = False

    @property
    def content(self) -> str:
        return self.texts.get(CONTENT, "")

    @property
    def has_reasoning(self) -> bool:
        return any(label in self.texts for label in REASONING_LABELS)


_decode_lines = msgspec.json.Decoder(Entry | Literal["seal", "restart"]).decode_lines


@functools.cache
def get_entry_format(label: str) -> bytes:
    """Return the format of an Entry from a token count and JSON-encoded text. It is for the hot path."""
    return b"[%d,%b]\n" if label == CONTENT else b'[%%d,{"%b":%%b}]\n' % label.encode()


def encode_entry(entry: Entry) -> bytes:
    """Omit empty digests, which msgspec would encode. Routers estimate tokens from a transcript's size."""
    return msgspec.json.encode(entry if entry.digests else msgspec.structs.astuple(entry)[:-1]) + b"\n"


def decode_transcript(transcript: bytes) -> Prefix:
    prefix = Prefix()
    parts: dict[str, list[str]] = defaultdict(list)
    try:
        entries = _decode_lines(transcript)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise NotResumableError("the transcript is malformed, or has the format of another release") from None
    for entry in entries:
        if entry == "restart":
            prefix = Prefix(cached_tokens=prefix.cached_tokens)
            parts.clear()
        elif entry == "seal":
            prefix.is_sealed = True
        else:
            texts = {CONTENT: entry.texts} if isinstance(entry.texts, str) else entry.texts
            texts = entry.hidden_texts | texts
            if CONTENT in parts and texts.keys() - {CONTENT}:
                prefix.has_reasoning_after_content = True
            for label, text in texts.items():
                parts[label].append(text)
                if prefix.labels[-1:] != [label]:
                    prefix.labels.append(label)
                prefix.last_label = label
            prefix.has_output, prefix.may_hide_tokens = True, entry.may_hide_tokens
            prefix.token_count += entry.token_count
            prefix.lacks_counts |= entry.lacks_counts
            prefix.digests.update(entry.digests)
            prefix.token_ids += entry.token_ids
            del prefix.token_ids[prefix.token_count :]
            prefix.prompt_tokens = prefix.prompt_tokens or entry.prompt_tokens
            if entry.cached_tokens is not None:
                prefix.cached_tokens = entry.cached_tokens
    prefix.texts = {label: "".join(pieces) for label, pieces in parts.items()}
    return prefix


def decode_trusted_part(transcript: bytes, client_size: int, prefix: Prefix) -> Prefix:
    """Return what follows the first client_size bytes, which came from the client and may be forged.

    prefix is that of the whole transcript.
    """
    client_prefix = prefix if client_size == len(transcript) else decode_transcript(transcript[:client_size])
    if not (0 <= client_prefix.token_count <= client_size and TEXT_LABELS.issuperset(client_prefix.texts)):
        raise NotResumableError("the client's transcript has an impossible token count or an unknown label")
    return decode_transcript(transcript[client_size:])
