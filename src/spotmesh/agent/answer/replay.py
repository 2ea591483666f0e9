"""Resumes by generating the answer again from its start, where a prompt cannot restore the engine's state."""

from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.held_text import Piece
from spotmesh.agent.answer.request import AnswerRequest
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import Prefix

_PENALTY_FIELDS = ("frequency_penalty", "presence_penalty")
_BUDGET_FIELDS = ("thinking_token_budget", "thinking_budget_tokens", "reasoning_budget_tokens")


class ReplayDivergedError(NotResumableError):
    """The engine generated other output than the prefix. The client has received none of it."""


def is_replay_preferred(request: AnswerRequest, prefix: Prefix, traits: EngineTraits) -> bool:
    """Return whether the request is deterministic, and a continuation would still change its answer.

    Penalties and budgets count only generated tokens, and llama.cpp omits the code fence around JSON.
    """
    fields = request.fields
    is_deterministic = fields.get("temperature") == 0 or fields.get("seed") not in (None, -1)
    # llama.cpp's penalties count the prompt too, so its continuation keeps them.
    loses_penalty = any(map(fields.get, _PENALTY_FIELDS)) and not traits.has_timings
    has_hidden_state = loses_penalty or (
        request.has_schema if prefix.content else any(map(fields.get, _BUDGET_FIELDS))
    )
    return is_deterministic and has_hidden_state


class Replay:
    def __init__(self, prefix: Prefix) -> None:
        self._texts = dict(prefix.texts)
        self._token_count = prefix.token_count

    @property
    def is_complete(self) -> bool:
        return not any(self._texts.values())

    def remove_prefix(self, piece: Piece) -> Piece:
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
        return Piece(
            delta,
            piece.token_count - repeated_count,
            piece.token_ids[repeated_count:],
            may_hide_tokens=piece.may_hide_tokens,
        )
