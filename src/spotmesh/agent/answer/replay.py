"""Resumes by generating the answer again from its start, where a prompt cannot restore the engine's state."""

from spotmesh.agent.answer.deltas import CONTENT
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.held_text import TextSegment
from spotmesh.agent.answer.transcript import Prefix


class ReplayDivergedError(NotResumableError):
    """The engine generated other output than the prefix. The client has received none of it."""


class Replay:
    def __init__(self, prefix: Prefix, omits_reasoning: bool) -> None:
        self._texts = {CONTENT: prefix.content} if omits_reasoning else dict(prefix.texts)
        self._token_count = prefix.token_count

    @property
    def is_complete(self) -> bool:
        return not any(self._texts.values())

    def remove_prefix(self, piece: TextSegment) -> TextSegment:
        """Return the part of piece that the client does not have."""
        delta = {}
        for label, value in piece.delta.items():
            if expected_text := self._texts.get(label):
                if not (expected_text.startswith(value) or value.startswith(expected_text)):
                    raise ReplayDivergedError("the replay differs from the prefix")
                self._texts[label] = expected_text[len(value) :]
            if new_value := value[len(expected_text) :] if expected_text else value:
                delta[label] = new_value
        if delta and not self.is_complete:
            raise ReplayDivergedError("the replay omits the end of the prefix")
        repeated_count = min(self._token_count, piece.token_count)
        self._token_count -= repeated_count
        return TextSegment(
            delta,
            piece.token_count - repeated_count,
            piece.token_ids[repeated_count:],
            may_hide_tokens=piece.may_hide_tokens,
        )
