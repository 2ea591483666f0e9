"""Decides which of an engine's tokens the client may see, so that another engine can continue after them.

An answer is in one of three states, and only moves down this list:

    DELIVERING   Text goes out, except for an end at which a resume could not start (held_text.py).
    SEALED       Output that can be neither continued nor replayed went out, so a cut ends the stream.
    WITHHOLDING  A tool call or structured output has begun. It goes out with the completion marker.

What is held is not in the transcript. After a cut the next engine generates it again.
"""

import enum
from collections.abc import Collection
from typing import NamedTuple

from spotmesh.agent.answer.continuation import find_obstacle
from spotmesh.agent.answer.deltas import REASONING_LABELS, TEXT_LABELS, JsonObject, build_arguments_delta
from spotmesh.agent.answer.held_text import MARKUP_OPENERS, HeldText, TextSegment
from spotmesh.agent.answer.output import NO_EXTRAS, Extras
from spotmesh.agent.answer.planner import AnswerPlanner
from spotmesh.agent.answer.replay import ReplayDivergedError
from spotmesh.agent.answer.sampling import get_output_penalty
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import SEAL_ENTRY, Entry, Prefix
from spotmesh.agent.answer.withheld_output import WithheldDelta
from spotmesh.agent.engine import Generation
from spotmesh.config.engine import WITHHELD_OUTPUTS, WithheldOutput
from spotmesh.protocol.usage import read_reported_usage

__all__ = ["Answer", "Ending", "TextSegment"]


class _State(enum.Enum):
    DELIVERING = enum.auto()
    SEALED = enum.auto()
    WITHHOLDING = enum.auto()


class Ending(NamedTuple):
    finish_reason: str
    completion_tokens: int
    """What this engine generated."""
    last_piece: TextSegment | None = None
    stop_text: str = ""
    """The engine left this at the end of its output only because the agent asked it to."""
    extras: Extras = NO_EXTRAS
    usage_fields: JsonObject | None = None
    """The engine's usage event, without its identity."""


class Answer(AnswerPlanner):
    """The constructor raises RequestRejectedError. Other methods raise NotResumableError."""

    def __init__(
        self,
        generation: Generation,
        traits: EngineTraits,
        withheld: Collection[WithheldOutput] = WITHHELD_OUTPUTS,
        max_tokens: int | None = None,
        max_model_len: int | None = None,
    ) -> None:
        super().__init__(generation, traits, max_tokens, max_model_len)
        self._withheld_kinds = withheld if self.request.is_streaming else WITHHELD_OUTPUTS
        if self.request.may_be_silent:
            generation.allow_silence()
        if not self.request.is_streaming:
            return
        if self.request.needs_replay or (self._labels and find_obstacle(self.request, traits, self._labels)):
            generation.seal(may_resume=True, needs_replay=True)
        elif get_output_penalty(self.request.fields, traits, "frequency_penalty"):
            # An engine may reject the logit_bias that carries the penalty.
            generation.seal(may_resume=True)

    def _reset(self, prefix: Prefix) -> None:
        super()._reset(prefix)
        self.has_new_output = False
        self._state = _State.DELIVERING
        self._labels = set(prefix.texts)
        self._open_label: str | None = None
        """Text with this label needs no further decision."""
        self._held = HeldText(
            self.request.stop_strings,
            has_parser=self.request.is_chat,
            has_tools=bool(self.request.fields.get("tools")),
            keeps_whitespace=self._traits.keeps_trailing_whitespace or not self.request.is_chat,
        )
        self._held_characters = self._held.characters
        self._hidden_texts: dict[str, str] | None = None if prefix.texts else {}
        """Reasoning that the client does not see. None once the transcript has it."""
        self._withheld = WithheldDelta()

    def add_text(self, label: str, text: str, token_count: int) -> None:
        """Like add_piece() for non-empty text with one of TEXT_LABELS. This is the hot path."""
        if (
            label == self._open_label
            and text[-1] not in self._held_characters
            and MARKUP_OPENERS.isdisjoint(text)
        ):
            output = self._output
            output.text += text
            output.token_count += token_count
            self._generation.record_tokens(token_count, output)
        else:
            self.add_piece(TextSegment({label: text}, token_count))

    def add_arguments(self, call_index: int, text: str, token_count: int) -> None:
        """Like add_piece() for more arguments of a call that has begun. This is a hot path too."""
        withheld = self._withheld
        if call_index == withheld.open_call_index:
            withheld.arguments += text
            self._generation.record_tokens(token_count, None)
        else:
            self.add_piece(TextSegment(build_arguments_delta(call_index, text), token_count))
            if self._state is _State.WITHHOLDING:
                withheld.open_call_index = call_index

    def add_piece(self, piece: TextSegment) -> None:
        token_count = piece.token_count
        self._remove_hidden_reasoning(piece.delta)
        if self._replay:
            piece = self._replay.remove_prefix(piece)
            if self._replay.is_complete:
                self._replay = None
            if not (piece.delta or piece.token_count):
                # An empty output would count as activity, so the router would send the client no comment.
                self._generation.record_tokens(token_count, None)
                return
        if self._state is not _State.WITHHOLDING:
            self._open_label = None
            if self._verifier:
                self._verifier.check_delta(piece.delta, piece.token_count)
            if kind := self._find_unresumable_kind(piece.delta):
                if kind in self._withheld_kinds:
                    self._withhold_pieces()
                elif self._state is _State.DELIVERING:
                    self._seal()
        has_output = False
        if self._state is _State.WITHHOLDING:
            self._withhold_piece(piece)
        elif pieces := self._held.take_unsplit_pieces(piece) + self._held.add_piece(piece):
            has_output = True
            self._deliver_pieces(pieces)
        if not has_output and self._output.cached_tokens is not None:
            # No entry of the transcript carries it yet.
            self.save_cached_tokens(self._output.cached_tokens)
        self._generation.record_tokens(token_count, self._output if has_output else None)

    def finish(self, ending: Ending) -> None:
        self._withhold_pieces()
        last_piece = ending.last_piece or TextSegment({}, 0)
        self._remove_hidden_reasoning(last_piece.delta)
        if self._replay:
            last_piece = self._replay.remove_prefix(last_piece)
            if not self._replay.is_complete:
                raise ReplayDivergedError("the replay ended inside the prefix")
        if self._verifier:
            self._verifier.check_delta(last_piece.delta, last_piece.token_count)
            self._verifier.check_end()
        if last_piece.token_count:
            self._generation.record_tokens(last_piece.token_count, None)
        self._withheld.add_delta(last_piece.delta)
        if ending.stop_text:
            self._withheld.remove_suffix(ending.stop_text)
        self._withheld.add_other_fields(ending.extras.delta)
        delta = self._withheld.delta
        usage_fields = ending.usage_fields or {}
        usage = self.build_usage(ending.completion_tokens, usage_fields.get("usage") or {})
        last_events, plain_labels = b"", TEXT_LABELS - self.request.constrained_labels
        if self.request.is_streaming and not plain_labels.isdisjoint(delta):
            texts = {label: delta.pop(label) for label in list(delta) if label in plain_labels}
            last_events = self._output.format_delta(texts)
        format_end = self._output.format_marker if self.request.is_streaming else self._output.format_reply
        end = format_end(delta, ending.finish_reason, ending.extras, usage_fields | {"usage": usage})
        counts = self._usage.build_counts(usage["completion_tokens"])
        self._generation.finish(end, counts, last_events, read_reported_usage(usage))

    def _remove_hidden_reasoning(self, delta: JsonObject) -> None:
        if self.request.omits_reasoning:
            if self._verifier:
                self._verifier.check_labels(delta)
            for label in REASONING_LABELS:
                text = delta.pop(label, None)
                if text and self._hidden_texts is not None:
                    self._hidden_texts[label] = self._hidden_texts.get(label, "") + text

    def _find_unresumable_kind(self, delta: JsonObject) -> WithheldOutput | str | None:
        request = self.request
        if kind := request.find_withheld_kind(delta):
            return kind
        if self._labels.issuperset(delta) or not request.is_streaming:
            return None
        self._labels.update(delta, self._hidden_texts or ())
        obstacle = find_obstacle(request, self._traits, self._labels)
        if obstacle and request.can_replay and self._state is _State.DELIVERING:
            self._generation.seal(may_resume=True, needs_replay=True)
            return None
        return obstacle

    def _deliver_pieces(self, pieces: list[TextSegment]) -> None:
        output, self.has_new_output = self._output, True
        if self._hidden_texts is not None and any(piece.delta for piece in pieces):
            if self._hidden_texts and self._state is _State.DELIVERING:
                output.add_delta({}, NO_EXTRAS, Entry(0, {}, hidden_texts=self._hidden_texts))
            self._hidden_texts = None
        for delta, token_count, token_ids, extras, may_hide_tokens in pieces:
            if self._state is _State.SEALED:
                output.add_delta(delta, extras, Entry(token_count, {}))
            elif len(delta) == 1 and not (token_ids or may_hide_tokens) and extras is NO_EXTRAS:
                ((label, text),) = delta.items()
                output.begin_run(label)
                output.text += text
                output.token_count += token_count
                self._open_label = None if self._held.pieces else label
            elif delta or token_count or extras is not NO_EXTRAS:
                output.add_delta(
                    delta, extras, Entry(token_count, delta, list(token_ids), 0, may_hide_tokens)
                )

    def _withhold_pieces(self) -> None:
        self._state = _State.WITHHOLDING
        for piece in self._held.take_pieces():
            self._withhold_piece(piece)

    def _withhold_piece(self, piece: TextSegment) -> None:
        self._withheld.add_delta(piece.delta)
        self._withheld.add_other_fields(piece.extras.delta)

    def _seal(self) -> None:
        self._state = _State.SEALED
        self._output.add_entry(SEAL_ENTRY)
        self._generation.seal()
