"""Holds back the end of a text for as long as a resume could not start there, or would start badly."""

import re
import string
from collections.abc import Sequence
from typing import NamedTuple

from spotmesh.agent.answer.deltas import CONTENT, TEXT_LABELS, JsonObject, list_arguments
from spotmesh.agent.answer.output import NO_EXTRAS, Extras

_WHITESPACE = frozenset(filter(str.isspace, map(chr, range(0x3001))))
_PUNCTUATION = tuple(string.punctuation)
_WORD_SEPARATORS = string.punctuation + "".join(_WHITESPACE)
_SEPARATOR_CHARACTERS = frozenset(_WORD_SEPARATORS)
MARKUP_OPENERS = frozenset("<[{")
_PLAIN_PUNCTUATION = tuple("-=|:+*_~.,;)]}")
"""No parser's markup begins with one of these."""
_MARKUP_STARTS = MARKUP_OPENERS.union(">`")
_MAX_MARKUP_LENGTH = 24
_find_partial_markup = re.compile(r'[<\[{][\w/|\uff5c\u2581":=-]*\Z').search


class TextSegment(NamedTuple):
    """One event of the engine. With token IDs, it is delivered whole or not at all."""

    delta: JsonObject
    """Without role and without empty fields."""
    token_count: int
    token_ids: Sequence[int] = ()
    extras: Extras = NO_EXTRAS
    may_hide_tokens: bool = False
    """It has several tokens, of which the last may be markup or text that the engine still holds."""


class HeldText:
    """What the client has never ends in the start of a stop string or of markup, such as `<tool_`.

    The next engine would miss a stop string that spans the cut, and its parser would send the markup again.
    Tokenizers merge whitespace with what follows, so whitespace waits for the next visible text, and
    punctuation with a newline for one more token. Of a token such as `><`, a parser of tool calls sends only
    the start, and a sampled continuation may never repeat it. So with tools, punctuation waits for a word, or
    for take_unsplit_pieces().
    """

    def __init__(
        self, stop_strings: Sequence[str], *, has_parser: bool, has_tools: bool, keeps_whitespace: bool
    ) -> None:
        characters = _SEPARATOR_CHARACTERS if has_tools else _WHITESPACE
        self.characters = characters.union(*stop_strings) if stop_strings else characters
        """If nothing is held, text that has no MARKUP_OPENERS and ends in another character is not either."""
        self.pieces: list[TextSegment] = []
        self._text = ""
        self._stop_prefixes = tuple(
            {stop[: length + 1] for stop in stop_strings for length in range(len(stop))}
        )
        self._has_parser = has_parser
        self._has_tools = has_tools
        self._keeps_whitespace = keeps_whitespace

    def add_piece(self, piece: TextSegment) -> list[TextSegment]:
        """Return the pieces that can be delivered now. The end of piece may move to a piece of its own."""
        self.pieces.append(piece)
        if not piece.delta:
            # Its token may be part of a character, or markup that a parser is still reading.
            is_held = piece.token_count or piece.extras.delta or len(self.pieces) > 1
            return [] if is_held else self.take_pieces()
        if not piece.delta.keys() <= TEXT_LABELS:
            self._text += "".join(text for _, text in list_arguments(piece.delta))
            return [] if self._text.endswith(self._stop_prefixes) else self.take_pieces()
        earlier_text = self._text
        self._text += "".join(piece.delta.values())
        label, text = next(reversed(piece.delta.items()))
        if text[-1] not in _WHITESPACE:
            return [] if self._is_ambiguous(self._text) else self.take_pieces()
        # No token is a word followed by whitespace, so this server sends several tokens at a time.
        has_word = any(map(str.isalnum, text))
        if text.isspace() or not (has_word or earlier_text.strip()):
            return []
        # A parser of tool calls may take trailing whitespace for the start of one.
        is_kept = not self._has_tools and (piece.token_ids or (label == CONTENT and self._keeps_whitespace))
        if is_kept and not self._is_ambiguous(self._text):
            return self.take_pieces()
        # The end of a word is the end of a token. Under a template that trims, there may be no better point.
        head = text.rstrip(_WORD_SEPARATORS if self._keeps_whitespace else None)
        can_split = not piece.token_ids and (has_word or not self._keeps_whitespace)
        if not can_split or self._is_ambiguous(self._text.removesuffix(text[len(head) :])):
            return []
        pieces = self.take_pieces()
        piece.delta[label], self._text = head, text[len(head) :]
        self.pieces.append(TextSegment({label: self._text}, 0))
        return pieces

    def take_unsplit_pieces(self, next_piece: TextSegment) -> list[TextSegment]:
        """Return the held pieces if next_piece, which is yet to be added, shows that they end with a token.

        What a parser has held of their last token would be the start of next_piece.
        """
        if not (self._has_tools and self.pieces and self._text.strip()):
            return []
        has_token_ids = bool(self.pieces[-1].token_ids)
        if not (has_token_ids or self._text.endswith(_PUNCTUATION)):
            return []
        labels = next_piece.delta.keys()
        if len(labels) != 1 or not labels <= TEXT_LABELS or labels != self.pieces[-1].delta.keys():
            return []
        (text,) = next_piece.delta.values()
        # Without token IDs, a cut before a word could fall where the tokenizer would merge the two.
        is_unsplit = (
            text[0] not in _MARKUP_STARTS
            if has_token_ids
            else text.removeprefix(" ").startswith(_PLAIN_PUNCTUATION)
        )
        return self.take_pieces() if is_unsplit and not self._ends_in_partial_match(self._text) else []

    def take_pieces(self) -> list[TextSegment]:
        pieces, self.pieces, self._text = self.pieces, [], ""
        return pieces

    def _is_ambiguous(self, text: str) -> bool:
        if self._has_tools and text.endswith(_PUNCTUATION):
            return True
        return self._ends_in_partial_match(text)

    def _ends_in_partial_match(self, text: str) -> bool:
        return text.endswith(self._stop_prefixes) or bool(
            self._has_parser and _find_partial_markup(text[-_MAX_MARKUP_LENGTH:])
        )
