"""Decides which of an engine's tokens the client may see, so that another engine can continue after them.

An answer is in one of three states, and only moves down this list:

    DELIVERING   Text goes out, except for an end at which a resume could not start (held_text.py).
    SEALED       Output that the engine cannot continue went out, so a cut ends the stream with an error.
    WITHHOLDING  A tool call or structured output has begun. It goes out with the completion marker.

What is held is not in the transcript. After a cut the next engine generates it again.
"""

import enum
from collections.abc import Collection
from typing import NamedTuple

from spotmesh.agent.answer.billing import (
    correct_cached_tokens,
    correct_counts,
    is_resumed,
    save_cached_tokens,
)
from spotmesh.agent.answer.continuation import (
    Continuation,
    continue_from_text,
    continue_from_token_ids,
    find_obstacle,
)
from spotmesh.agent.answer.deltas import (
    CONTENT,
    REASONING_LABELS,
    TEXT_LABELS,
    JsonObject,
    build_arguments_delta,
    is_json,
    merge_delta,
)
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.held_text import MARKUP_OPENERS, HeldText, TextSegment
from spotmesh.agent.answer.output import NO_EXTRAS, AnswerOutput, Extras
from spotmesh.agent.answer.replay import Replay, ReplayDivergedError
from spotmesh.agent.answer.request import parse_answer_request
from spotmesh.agent.answer.sampling import get_output_penalty
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import (
    RESTART_ENTRY,
    SEAL_ENTRY,
    Entry,
    Prefix,
    decode_transcript,
    decode_trusted_part,
    encode_entry,
)
from spotmesh.agent.answer.verifier import ContinuationVerifier
from spotmesh.agent.engine import Generation, TokenCounts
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


class Answer:
    """The constructor raises RequestRejectedError. Other methods raise NotResumableError."""

    __slots__ = (
        "_arguments",
        "_cached_tokens",
        "_first_cached_tokens",
        "_generation",
        "_held",
        "_held_characters",
        "_hidden_texts",
        "_is_replayed",
        "_labels",
        "_last_label",
        "_max_model_len",
        "_open_call_index",
        "_open_label",
        "_output",
        "_prompt_tokens",
        "_replay",
        "_state",
        "_traits",
        "_trusted_part",
        "_verifier",
        "_withheld",
        "_withheld_delta",
        "has_new_output",
        "prefix",
        "request",
    )

    def __init__(
        self,
        generation: Generation,
        traits: EngineTraits,
        withheld: Collection[WithheldOutput] = WITHHELD_OUTPUTS,
        max_tokens: int | None = None,
        max_model_len: int | None = None,
    ) -> None:
        self._max_model_len = max_model_len
        self.request = parse_answer_request(generation.request, traits, max_tokens)
        self._generation = generation
        self._traits = traits
        self._withheld = withheld if self.request.is_streaming else WITHHELD_OUTPUTS
        if self.request.may_be_silent:
            generation.allow_silence()
        # A replay may differ, and an engine may reject the logit_bias that carries a penalty.
        has_penalty = get_output_penalty(self.request.fields, traits, "frequency_penalty")
        if self.request.is_streaming and (self.request.needs_replay or has_penalty):
            generation.seal(may_resume=True)
        transcript = generation.request.transcript
        self._reset(decode_transcript(transcript) if transcript else Prefix())
        client_size = generation.request.client_transcript_size
        self._trusted_part = None if client_size is None else decode_trusted_part(transcript, client_size)
        self._first_cached_tokens = self.prefix.cached_tokens
        self._output = AnswerOutput(generation.request, self.request, self.prefix.has_output)
        self._output.lacks_counts = traits.lacks_running_counts

    def _reset(self, prefix: Prefix) -> None:
        self.prefix = prefix
        self.has_new_output = False
        self._state = _State.DELIVERING
        self._verifier: ContinuationVerifier | None = None
        self._replay: Replay | None = None
        self._is_replayed = False
        """The engine generates the prefix again, so its counts cover the whole answer."""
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
        self._withheld_delta: JsonObject = {}
        self._open_call_index: int | None = None
        self._arguments = ""
        """Of the withheld call with that index, and not yet in _withheld_delta."""
        self._last_label = CONTENT
        self._prompt_tokens = 0
        self._cached_tokens: int | None = None

    def restart(self) -> None:
        """Discard the answer so far. Only for a non-streaming request, whose client has seen none of it."""
        self._reset(Prefix())
        self._output.add_entry(RESTART_ENTRY)

    @property
    def is_at_limit(self) -> bool:
        """Whether the cut followed the last token that max_tokens or the context allows."""
        prefix, limit = self.prefix, self.request.get_token_limit()
        # A server that shifts its context may have gone beyond it.
        fills_context = prefix.prompt_tokens + prefix.token_count == self._max_model_len
        return not prefix.is_sealed and (fills_context or (limit is not None and prefix.token_count >= limit))

    def correct_token_count(self, token_count: int) -> None:
        """Replace the count of the prefix, also for later resumes."""
        self._output.add_entry(encode_entry(Entry(token_count - self.prefix.token_count, {})))
        self.prefix.token_count = token_count

    def plan_from_text(self) -> JsonObject:
        """Return the fields of the engine's request."""
        try:
            self._check_prefix()
            return self._adopt_continuation(continue_from_text(self.request, self.prefix, self._traits))
        except NotResumableError:
            if self.request.is_streaming:
                raise
            self.restart()
        return self.request.fields

    def plan_replay(self) -> JsonObject:
        """After ReplayDivergedError, call discard_attempt() and plan again."""
        self._check_prefix()
        self._reset(self.prefix)
        self._replay, self._is_replayed = Replay(self.prefix, self.request.omits_reasoning), True
        return self.request.fields

    def discard_attempt(self) -> None:
        """Forget a replay or a continuation of which the client has received nothing."""
        self._reset(self.prefix)

    def plan_from_token_ids(self, prompt_ids: list[int], detokenized_text: str) -> JsonObject | None:
        """Return None if the token IDs do not end within the client's text."""
        self._check_prefix()
        continuation = continue_from_token_ids(self.request, self.prefix, prompt_ids, detokenized_text)
        return self._adopt_continuation(continuation) if continuation else None

    def _adopt_continuation(self, continuation: Continuation) -> JsonObject:
        if self.prefix.texts:
            self._verifier = ContinuationVerifier(self.request, self.prefix, continuation)
        return continuation.fields

    def _check_prefix(self) -> None:
        prefix, request = self.prefix, self.request
        if prefix.is_sealed or (prefix.has_output and request.is_opaque):
            raise NotResumableError("the client has output that cannot be continued")
        if not request.constrained_labels.isdisjoint(prefix.texts):
            raise NotResumableError("the engine would start the grammar again")

    def record_prompt(self, prompt_tokens: int, cached_tokens: int | None) -> None:
        """Take the engine's counts for its prompt, before its first token if it reports them by then."""
        if self._verifier:
            self._verifier.check_prompt(prompt_tokens)
            if self._trusted_part and not (self._trusted_part.has_output or self._prompt_tokens):
                self._output.prompt_tokens, self._output.cached_tokens = prompt_tokens, cached_tokens
        elif not (self._prompt_tokens or self.prefix.has_output):
            self._output.prompt_tokens = prompt_tokens
            if not is_resumed(self._generation.request):
                self._output.cached_tokens = cached_tokens
        self._prompt_tokens = prompt_tokens
        if cached_tokens is not None:
            self._cached_tokens = cached_tokens

    def save_cached_tokens(self, cached_tokens: int) -> None:
        save_cached_tokens(self._generation, cached_tokens)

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
        if call_index == self._open_call_index:
            self._arguments += text
            self._generation.record_tokens(token_count, None)
        else:
            self.add_piece(TextSegment(build_arguments_delta(call_index, text), token_count))
            if self._state is _State.WITHHOLDING:
                self._open_call_index = call_index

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
                if kind in self._withheld:
                    self._withhold_pieces()
                elif self._state is _State.DELIVERING:
                    self._seal()
        has_output = False
        if self._state is _State.WITHHOLDING:
            self._withhold_delta(piece.delta)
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
        self._withhold_delta(last_piece.delta)
        delta = self._withheld_delta
        if ending.stop_text:
            _remove_suffix(delta, self._last_label, ending.stop_text)
        usage_fields = ending.usage_fields or {}
        usage = self.build_usage(ending.completion_tokens, usage_fields.get("usage") or {})
        last_events, plain_labels = b"", TEXT_LABELS - self.request.constrained_labels
        if self.request.is_streaming and not plain_labels.isdisjoint(delta):
            texts = {label: delta.pop(label) for label in list(delta) if label in plain_labels}
            last_events = self._output.format_delta(texts)
        format_end = self._output.format_marker if self.request.is_streaming else self._output.format_reply
        end = format_end(delta, ending.finish_reason, ending.extras, usage_fields | {"usage": usage})
        counts = TokenCounts(self._prompt_tokens, usage["completion_tokens"], self._cached_tokens)
        counts = correct_counts(counts, self._generation.request)
        self._generation.finish(end, counts, last_events, read_reported_usage(usage))

    def build_usage(self, completion_tokens: int, engine_usage: JsonObject) -> JsonObject:
        """Return usage for the client's prompt and the whole answer."""
        prefix = self.prefix
        prompt_tokens = self._prompt_tokens or self._generation.request.workload.prompt_token_count
        given_count = 0 if self._is_replayed else prefix.token_count
        if (trusted := self._trusted_part) is None:
            prompt_tokens = prefix.prompt_tokens or max(0, prompt_tokens - given_count)
        else:
            # The client's text is billed as prompt. Its own count applies only if no engine has read it.
            if prefix.prompt_tokens and not self._prompt_tokens:
                prompt_tokens = prefix.prompt_tokens + given_count
            given_count = max(0, min(given_count, trusted.token_count))
            first_count = 0 if self._is_replayed else trusted.prompt_tokens
            prompt_tokens = first_count or max(0, prompt_tokens - given_count)
        completion_tokens += given_count
        # After a resume, the engine's details would describe the extended prompt and the rest of the answer.
        usage = {} if prefix.texts else dict(engine_usage)
        cached_tokens = self._cached_tokens
        if trusted and trusted.cached_tokens is not None and not self._is_replayed:
            cached_tokens = trusted.cached_tokens
        if cached_tokens is not None:
            # This engine's prompt may include text that is billed as completion.
            usage.setdefault("prompt_tokens_details", {"cached_tokens": min(cached_tokens, prompt_tokens)})
        usage |= {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": completion_tokens,
            "total_tokens": prompt_tokens + completion_tokens,
        }
        correct_cached_tokens(usage, self._generation.request, self._first_cached_tokens)
        return usage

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
        return find_obstacle(request, self._traits, self._labels)

    def _deliver_pieces(self, pieces: list[TextSegment]) -> None:
        output, self.has_new_output = self._output, True
        if self._hidden_texts is not None and any(piece.delta for piece in pieces):
            if self._hidden_texts and self._state is _State.DELIVERING:
                output.add_delta({}, NO_EXTRAS, Entry(0, {}, hidden_texts=self._hidden_texts))
            self._hidden_texts = None
        for delta, token_count, token_ids, extras, may_hide_tokens in pieces:
            if self._state is _State.SEALED:
                output.add_delta(delta, extras, None)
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
            self._withhold_delta(piece.delta)

    def _withhold_delta(self, delta: JsonObject) -> None:
        self._merge_arguments()
        self._last_label = next(reversed(delta), self._last_label)
        merge_delta(self._withheld_delta, delta)

    def _merge_arguments(self) -> None:
        if self._open_call_index is not None and self._arguments:
            merge_delta(self._withheld_delta, build_arguments_delta(self._open_call_index, self._arguments))
        self._open_call_index, self._arguments = None, ""

    def _seal(self) -> None:
        self._state = _State.SEALED
        self._output.add_entry(SEAL_ENTRY)
        self._generation.seal()


def _remove_suffix(delta: JsonObject, label: str, suffix: str) -> None:
    if label == "tool_calls":
        delta, label = delta[label][-1].get("function") or {}, "arguments"
        if is_json(arguments := str(delta.get(label))) and not arguments.endswith(suffix):
            # The stop string matched in the markup that follows the arguments.
            return
    if isinstance(text := delta.get(label), str):
        # The engine's parser may have taken the end of suffix for markup.
        while not text.endswith(suffix):
            suffix = suffix[:-1]
        delta[label] = text.removesuffix(suffix)
