"""What the relay needs to know of an API."""

import enum
import math
from dataclasses import dataclass
from typing import ClassVar, Literal, NamedTuple

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.engine import TokenCounts

Kind = Literal["reasoning", "text"]


class Role(enum.Enum):
    OPENING = enum.auto()
    STRUCTURE = enum.auto()
    """It opens or describes a block of text or reasoning, and adds no output."""
    CLOSING = enum.auto()
    """The last event of such a block."""
    DETAIL = enum.auto()
    """Output of such a block that cannot be continued, such as a summary or text with log probabilities."""
    OTHER = enum.auto()
    """Output that cannot be continued, such as a tool call, or an event of an unknown type."""
    FINAL = enum.auto()
    """It has the reason for the end, and the usage."""


class Text(NamedTuple):
    block_index: int
    kind: Kind
    text: str
    block_id: str = ""


@dataclass
class Block:
    """Text or reasoning, as far as the client has received it."""

    kind: Kind
    text: str = ""
    id: str = ""
    is_closed: bool = False


class Dialect:
    """One instance follows one of the server's streams."""

    path: ClassVar[str]
    prompt_field: ClassVar[str]
    limit_field: ClassVar[str]
    index_field: ClassVar[str]
    """In an event, the position of its block in the output."""
    last_event_types: ClassVar[frozenset[str]]
    fixed_fields: ClassVar[JsonObject] = {}
    """Set in every request."""

    def __init__(self, identity: JsonObject) -> None:
        self.identity = identity
        """The answer's `id`, `model` and `created_at`, which stay the same when it moves."""
        self.counts = TokenCounts(0, 0, None)
        self.is_truncated = False
        """A token limit or a stop string ended the answer."""
        self.may_hide_abort = False
        """Some servers report an abort as they have reported the end of this answer."""
        self.penalties: dict[str, float] = {}
        """The non-zero penalties that the server reports for this answer."""
        self.max_output_tokens = self.max_total_tokens = math.inf
        """An answer that reaches either is truncated, whatever the server reports."""

    @classmethod
    def get_prompt_items(cls, fields: JsonObject) -> list[JsonObject]:
        prompt = fields[cls.prompt_field]
        return [{"role": "user", "content": prompt}] if isinstance(prompt, str) else list(prompt)

    @staticmethod
    def format_prefix(blocks: list[Block]) -> list[JsonObject]:
        """Return the prompt items that ask the server to continue blocks."""
        raise NotImplementedError

    def read_event(self, event: JsonObject) -> Text | Role:
        """Classify the server's event, and give it the answer's identity. Raise if it reports a failure."""
        raise NotImplementedError

    def list_omitted_events(self, text: Text) -> list[JsonObject]:
        """Return the events that SDKs need before text, and that the server has not sent."""
        return []

    def read_reply(self, reply: JsonObject) -> None:
        """The same for a non-streaming reply."""
        raise NotImplementedError

    def get_arguments_text(self, event: JsonObject) -> str:
        """Return what event adds to the JSON arguments of a call."""
        raise NotImplementedError

    def correct_last_events(self, events: list[JsonObject]) -> None:
        """Make the events of the completion marker agree with the last of them."""

    def number_event(self, event: JsonObject, sequence_number: int) -> None:
        """event is the client's event with this index."""

    def format_opening(self, index: int, block: Block) -> list[JsonObject]:
        raise NotImplementedError

    def format_text(self, index: int, block: Block, text: str) -> JsonObject:
        raise NotImplementedError

    def format_closing(self, index: int, block: Block) -> list[JsonObject]:
        raise NotImplementedError

    def extend_final_event(
        self, event: JsonObject, blocks: list[Block | None], token_count: int, given_count: int
    ) -> None:
        """Make a continuation's final event describe the whole answer.

        blocks is the client's output, with None for each other block. token_count is that of the prefix,
        of which given_count were in the prompt.
        """
        raise NotImplementedError
