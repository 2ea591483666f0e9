"""Holds back the end of a text for as long as a resume could not start there, or would start badly."""

from collections.abc import Sequence
from typing import NamedTuple

from spotmesh.agent.answer.deltas import CONTENT, TEXT_LABELS, JsonObject
from spotmesh.agent.answer.output import NO_EXTRAS, Extras
from spotmesh.agent.answer.request import AnswerRequest
from spotmesh.agent.answer.traits import EngineTraits

_WHITESPACE = frozenset(filter(str.isspace, map(chr, range(0x3001))))


class Piece(NamedTuple):
    """One event of the engine. With token IDs, it is delivered whole or not at all."""

    delta: JsonObject
    """Without role and without empty fields."""
    token_count: int
    token_ids: Sequence[int] = ()
    extras: Extras = NO_EXTRAS


class HeldText:
    """Tokenizers merge whitespace with what follows, and a stop string may span a cut.

    So whitespace waits for the next visible text. Punctuation with a newline, or the start of a stop string,
    waits for one more token. Only a stop string that the agent must remove holds visible text for longer.
    """

    def __init__(self, request: AnswerRequest, traits: EngineTraits) -> None:
        stops = request.stop_strings
        self.characters = _WHITESPACE.union(*stops) if stops else _WHITESPACE
        """If nothing is held, text that ends in any other character is not held either."""
        self.pieces: list[Piece] = []
        self._text = ""
        self._stop_prefixes = tuple({stop[: length + 1] for stop in stops for length in range(len(stop))})
        self._removes_stop_text = traits.delays_text_for_stop
        self._keeps_whitespace = traits.keeps_trailing_whitespace or not request.is_chat

    def add_piece(self, piece: Piece) -> list[Piece]:
        """Return the pieces that can be delivered now."""
        self.pieces.append(piece)
        if not piece.delta:
            # Its token may be part of a character, or markup that a parser is still reading.
            return [] if piece.token_count or len(self.pieces) > 1 else self.take_pieces()
        if not piece.delta.keys() <= TEXT_LABELS:
            return self.take_pieces()
        earlier_text = self._text
        self._text += "".join(piece.delta.values())
        label, text = next(reversed(piece.delta.items()))
        ends_in_stop = self._text.endswith(self._stop_prefixes)
        if text[-1] not in _WHITESPACE:
            is_held = ends_in_stop and (self._removes_stop_text or not earlier_text.strip())
            return [] if is_held else self.take_pieces()
        # No token is a word followed by whitespace, so this server sends several tokens at a time.
        has_word = any(map(str.isalnum, text))
        if (
            text.isspace()
            or (ends_in_stop and self._removes_stop_text)
            or not (has_word or earlier_text.strip())
        ):
            return []
        pieces = self.take_pieces()
        if not (piece.token_ids or (label == CONTENT and self._keeps_whitespace)):
            piece.delta[label] = text.rstrip()
            self._text = text[len(text.rstrip()) :]
            self.pieces.append(Piece({label: self._text}, 0))
        return pieces

    def take_pieces(self) -> list[Piece]:
        pieces, self.pieces, self._text = self.pieces, [], ""
        return pieces
