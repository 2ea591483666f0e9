"""Translates the events of a server's stream into calls on an Answer. Performs no I/O."""

from collections.abc import Callable, Set

from spotmesh.agent.answer.answer import Answer, Ending, TextSegment
from spotmesh.agent.answer.deltas import (
    CONTENT,
    OUTPUT_FIELDS,
    REASONING_FIELDS,
    TEXT_LABELS,
    JsonObject,
    build_arguments_delta,
    merge_delta,
)
from spotmesh.agent.answer.errors import EngineError
from spotmesh.agent.answer.output import NO_EXTRAS, Extras
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.verifier import ContinuationOpening
from spotmesh.agent.http_engine.endings import CallArguments
from spotmesh.agent.http_engine.finish_reason import ReportedEnding
from spotmesh.agent.http_engine.replies import Choice, Reply, parse_reply
from spotmesh.agent.http_engine.tokenizer import is_conventional_special_token

_EVENT_FIELDS = frozenset({"id", "object", "created", "model", "choices", "usage", "prompt_token_ids"})
_REPEATED_EVENT_FIELDS = frozenset({"system_fingerprint", "service_tier"})
"""The same in every event, so the completion marker alone carries them."""
_CHOICE_FIELDS = frozenset({"index", "delta", "text", "finish_reason", "token_ids", "prompt_token_ids"})
_TIMING_OPTIONS = {"timings_per_token": "timings", "return_progress": "prompt_progress"}
"""llama.cpp's options, and the event field that each adds."""

COUNTING_OPTIONS = {"include_usage": True, "continuous_usage_stats": True}
"""Every event gets a running count, because one event may hold several tokens."""


def _get_other_fields(fields: JsonObject, names: Set[str]) -> JsonObject:
    return {name: fields[name] for name in fields.keys() - names if fields[name] not in (None, "", [], {})}


class StreamRelay:
    """Call get_ending() and finish_answer() after the server's [DONE]."""

    def __init__(
        self,
        answer: Answer,
        traits: EngineTraits,
        record_activity: Callable[[], None],
        record_work: Callable[[int], None] = lambda _: None,
        opening: ContinuationOpening | None = None,
    ) -> None:
        self._opening = opening
        self._echoes_prefix = traits.echoes_prefix
        self._record_work = record_work
        self._record_activity = record_activity
        request = answer.request
        self._answer = answer
        self._includes_stop_text = request.removes_stop_text
        self._hidden_fields = _EVENT_FIELDS | _REPEATED_EVENT_FIELDS
        self.options: JsonObject = {"stream": True}
        """What the agent adds to the client's request. The client does not see the results."""
        self.options["stream_options"] = (request.fields.get("stream_options") or {}) | COUNTING_OPTIONS
        # Only the last token shows whether a call that reaches the token limit is whole.
        needs_last_token = traits.reports_token_ids and request.fields.get("tools")
        if request.uses_token_ids or self._includes_stop_text or needs_last_token:
            self.options["return_token_ids"] = True
        if self._includes_stop_text:
            # The server then sends text without delay, and the Answer holds what may begin a stop string.
            self.options["include_stop_str_in_output"] = True
        if request.omits_reasoning:
            # The server would send no event for these tokens, as if it hung.
            self.options["include_reasoning"] = True
        for option, field in _TIMING_OPTIONS.items():
            if traits.has_timings and not request.fields.get(option):
                self.options[option] = True
                self._hidden_fields |= {field}
        self.has_output = False
        self._arguments = CallArguments()
        self._pending_piece: TextSegment | None = None
        """The latest text, while it may be the part of a token that precedes a stop string."""
        self._prompt_token_count = self._token_count = 0
        self._last_choice: Choice | None = None
        self._last_piece: TextSegment | None = None
        self._end_extras = Extras({}, {}, {})
        self._usage_fields: JsonObject = {}

    def handle_payload(self, payload: bytes) -> None:
        fields, reply = parse_reply(payload)
        if reply.prompt_progress:
            self._record_work(reply.prompt_progress.processed)
            if reply.prompt_progress.cache is not None:
                self._answer.save_cached_tokens(reply.prompt_progress.cache)
        if counts := reply.get_prompt_counts():
            self._prompt_token_count = counts[0]
            self._answer.record_prompt(*counts)
        choices = reply.choices or [Choice()]
        if len(choices) > 1 or choices[0].index:
            raise EngineError("the server sent a choice that was not requested")
        choice = choices[0]
        delta = choice.get_output()
        if not all(isinstance(delta[label], str) for label in delta.keys() & TEXT_LABELS):
            raise EngineError("the server sent text that is not a string")
        token_count = self._count_new_tokens(reply, choice, delta)
        delta_fields = {} if delta.keys() <= OUTPUT_FIELDS else self._take_other_fields(delta)
        piece = self._build_piece(choice, delta, token_count)
        choice_fields = _get_other_fields(fields["choices"][0], _CHOICE_FIELDS) if reply.choices else {}
        if self._last_choice and delta:
            raise EngineError("the server sent output after its finish_reason")
        if reply.usage and (self._last_choice or choice.finish_reason or not reply.choices):
            self._usage_fields = {"usage": fields["usage"]}
            if not reply.choices:
                self._usage_fields |= _get_other_fields(fields, _EVENT_FIELDS)
                return
        if choice.finish_reason or self._last_choice:
            self._last_choice, self._last_piece = self._last_choice or choice, self._last_piece or piece
            self._add_end_extras(
                Extras(_get_other_fields(fields, _EVENT_FIELDS), choice_fields, delta_fields)
            )
        else:
            event_fields = _get_other_fields(fields, self._hidden_fields)
            self._add_piece(piece, Extras(event_fields, choice_fields, delta_fields))

    def _get_last_choice(self) -> tuple[Choice, str]:
        """Also return its finish_reason."""
        choice = self._last_choice
        if not (choice and choice.finish_reason):
            raise EngineError("the server sent [DONE] before a finish_reason")
        return choice, choice.finish_reason

    def get_ending(self) -> ReportedEnding:
        choice, reason = self._get_last_choice()
        return ReportedEnding(
            reason,
            choice.stop_reason or choice.matched_stop,
            self._arguments.list_texts(),
            self._prompt_token_count,
            self._token_count,
            choice.token_ids or (),
        )

    def get_stop_token_id(self) -> int | None:
        """Return the token that ended the answer, if include_stop_str_in_output may have added its text."""
        choice = self._last_choice
        if not (self._includes_stop_text and choice and choice.token_ids):
            return None
        if isinstance(choice.stop_reason, str):
            # A stop string such as `end` also matches that added text, as in `<|im_end|>`.
            text = "".join(value for value in choice.get_output().values() if isinstance(value, str))
            return choice.token_ids[-1] if "<" in text + choice.stop_reason else None
        return choice.token_ids[-1] if choice.get_output() and choice.finish_reason != "length" else None

    def finish_answer(self, stop_token_text: str = "", truncation: str | None = None) -> None:
        """truncation replaces the server's finish_reason."""
        choice, reason = self._get_last_choice()
        if self._opening:
            self._opening.check_end(self._token_count)
        stop_text = stop_token_text
        if (
            self._includes_stop_text
            and isinstance(choice.stop_reason, str)
            and not is_conventional_special_token(stop_token_text)
        ):
            stop_text = choice.stop_reason
        ending = Ending(
            truncation or reason,
            self._token_count,
            self._last_piece,
            stop_text,
            self._end_extras,
            self._usage_fields,
        )
        self._deliver_pending_piece()
        self._answer.finish(ending)

    def _take_other_fields(self, delta: JsonObject) -> JsonObject:
        """Remove from delta all but OUTPUT_FIELDS. Return those of them that the client may see."""
        fields = {name: delta.pop(name) for name in list(delta) if name not in OUTPUT_FIELDS}
        hidden_names = REASONING_FIELDS if self._answer.request.omits_reasoning else ()
        return {name: value for name, value in fields.items() if name not in hidden_names}

    def _add_end_extras(self, extras: Extras) -> None:
        self._end_extras.event.update(extras.event)
        self._end_extras.choice.update(extras.choice)
        merge_delta(self._end_extras.delta, extras.delta)

    def _build_piece(self, choice: Choice, delta: JsonObject, token_count: int) -> TextSegment:
        request = self._answer.request
        if "tool_calls" in delta:
            self._arguments.add_delta(delta)
        if opening := self._opening:
            opening.restore_whitespace(delta)
            if delta or token_count > (choice.finish_reason == "stop"):
                opening.check_whitespace(delta.get(CONTENT, ""), token_count)
            opening.add_text(delta.get(CONTENT, ""))
            for call in delta.get("tool_calls", ()):
                opening.add_call((call.get("function") or {}).get("name"))
        token_ids = (request.uses_token_ids and choice.token_ids) or ()
        return TextSegment(delta, token_count, token_ids, may_hide_tokens=token_count > 1)

    def _count_new_tokens(self, reply: Reply, choice: Choice, delta: JsonObject) -> int:
        total = reply.get_generated_token_count()
        # Some servers report 0 until their last event. Only an echo of the prompt is output without a token.
        if total is None or not (total or self._echoes_prefix):
            total = self._token_count + (len(choice.token_ids or ()) or bool(delta))
        new_count, self._token_count = max(0, total - self._token_count), total
        return new_count

    def _add_piece(self, piece: TextSegment, extras: Extras) -> None:
        answer, request = self._answer, self._answer.request
        if not piece.token_count:
            self._record_activity()
        # Until the first token, an error must find the client without output, unless it asked for progress.
        is_opening = not (
            self.has_output or piece.delta or piece.token_count or "prompt_progress" in extras.event
        )
        if request.is_streaming and request.includes_continuous_usage and piece.delta:
            extras.event["usage"] = answer.build_usage(self._token_count, {})
        if not any(extras):
            extras = NO_EXTRAS
        elif is_opening or not request.is_streaming:
            self._add_end_extras(extras)
            extras = NO_EXTRAS
        if not (piece.delta or piece.token_count or extras is not NO_EXTRAS):
            return
        self.has_output = True
        if piece.delta or piece.token_count:
            self._deliver_pending_piece()
        if piece.delta and request.stop_strings and not request.removes_stop_text:
            self._pending_piece = piece._replace(extras=extras)
        else:
            self._deliver_piece(piece._replace(extras=extras))

    def _deliver_pending_piece(self) -> None:
        if self._pending_piece:
            self._deliver_piece(self._pending_piece)
            self._pending_piece = None

    def _deliver_piece(self, piece: TextSegment) -> None:
        answer = self._answer
        match list(piece.delta.items()) if piece.extras is NO_EXTRAS else None:
            case [(label, text)] if label in TEXT_LABELS and not (piece.token_ids or piece.may_hide_tokens):
                answer.add_text(label, text, piece.token_count)
            case [("tool_calls", [{"index": int(index), "function": {"arguments": str(text)}}])] if (
                piece.delta == build_arguments_delta(index, text)
            ):
                answer.add_arguments(index, text, piece.token_count)
            case _:
                answer.add_piece(piece)
