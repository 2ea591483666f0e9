"""A response's output, and the role of each event in it."""

import enum
from dataclasses import dataclass
from typing import Literal, NamedTuple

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
