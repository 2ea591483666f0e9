"""Passes on an answer that cannot be continued, such as one with several choices. Performs no I/O."""

from collections import defaultdict
from collections.abc import Collection

from spotmesh.agent.answer.billing import correct_cached_tokens, correct_counts
from spotmesh.agent.answer.choice_digests import ChoiceDigests
from spotmesh.agent.answer.deltas import OUTPUT_FIELDS, REASONING_FIELDS, JsonObject, list_arguments
from spotmesh.agent.answer.errors import MAX_REPLY_BYTES, EngineError, NotResumableError, ReplyTooLargeError
from spotmesh.agent.answer.output import DONE_EVENT, build_identity, format_event
from spotmesh.agent.answer.raw_output import RawOutput
from spotmesh.agent.answer.replay import ReplayDivergedError
from spotmesh.agent.answer.request import AnswerRequest
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import Entry, decode_transcript, encode_entry
from spotmesh.agent.engine import Generation, TokenCounts
from spotmesh.agent.http_engine.endings import CallArguments, get_arguments_text
from spotmesh.agent.http_engine.finish_reason import ReportedEnding, get_matched_stop
from spotmesh.agent.http_engine.relay import COUNTING_OPTIONS
from spotmesh.agent.http_engine.replies import Choice, Reply, Usage, estimate_token_count, parse_reply
from spotmesh.config.engine import WithheldOutput
from spotmesh.protocol.usage import read_reported_usage


def _get_token_counts(usage: Usage | None, generation: Generation) -> TokenCounts:
    usage = usage or Usage()
    counts = TokenCounts(usage.prompt_tokens, usage.completion_tokens or 0, usage.cached_tokens)
    return correct_counts(counts, generation.request)


def _estimate_event_tokens(choices: list[Choice]) -> int:
    deltas = [choice.get_output() for choice in choices]
    parts = [part for delta in deltas for part in (*delta.items(), *list_arguments(delta))]
    return estimate_token_count(" ".join(text for _, text in parts if isinstance(text, str)))


def _list_whole_arguments(choice: JsonObject) -> list[str]:
    match choice:
        case {"message": {"tool_calls": list(calls)}}:
            return list(map(get_arguments_text, calls))
    return []


class OpaqueRelay:
    """Events wait for the first token, so that a cut before it is harmless.

    A choice's events wait for [DONE] from its first withheld output, or else from its finish_reason.
    """

    def __init__(
        self,
        generation: Generation,
        request: AnswerRequest,
        withheld: Collection[WithheldOutput],
        traits: EngineTraits,
    ) -> None:
        self._generation = generation
        self._request = request
        self._identity = build_identity(generation.request, request.fields)
        self._output = RawOutput(generation)
        self._opening_events: list[bytes] = []
        self._opening_token_count = 0
        self._withheld = withheld
        self._withheld_indexes: set[int] = set()
        self._finish_events: list[bytes | JsonObject] = []
        """Those with a finish_reason are not yet encoded."""
        self._finish_byte_count = 0
        self._arguments_by_index: dict[int, CallArguments] = defaultdict(CallArguments)
        self._token_ids_by_index: dict[int, list[int]] = defaultdict(list)
        self._answering_indexes: set[int] = set()
        """The choices that have output other than reasoning."""
        self._usage_event = b""
        self._usage: Usage | None = None
        self._reported_usage: JsonObject | None = None
        self._is_finished_by_index: dict[int, bool] = {}
        self._token_count = self._output_count = 0
        self.options: JsonObject = {}
        """What the agent adds to the client's request."""
        # Only the tokens show whether a call is whole.
        if request.is_chat and request.fields.get("tools") and traits.reports_token_ids:
            self.options["return_token_ids"] = True
            if request.omits_reasoning:
                # vLLM would omit the token IDs together with the reasoning.
                self.options["include_reasoning"] = True
        self._digests: ChoiceDigests | None = None
        """None if no replay would repeat the answer."""
        self._opening_choices: list[JsonObject] = []
        if request.is_streaming:
            prefix = decode_transcript(generation.request.transcript)
            if generation.request.transcript and not (prefix.digests and request.is_deterministic):
                raise NotResumableError("the client has output that cannot be continued")
            if request.is_deterministic and not traits.is_hosted:
                self._digests, self._token_count = ChoiceDigests(prefix.digests), prefix.token_count
            options = request.fields.get("stream_options") or {}
            self.options["stream_options"] = (options if request.includes_usage else {}) | COUNTING_OPTIONS

    @property
    def has_output(self) -> bool:
        return self._output.is_sealed

    def handle_payload(self, payload: bytes) -> None:
        fields, reply = parse_reply(payload)
        correct_cached_tokens(fields.get("usage"), self._generation.request)
        choices = reply.choices or []
        self._usage = reply.usage or self._usage
        self._reported_usage = fields.get("usage") or self._reported_usage
        if reply.usage and choices and not self._request.includes_continuous_usage:
            del fields["usage"]
        self.remove_unrequested_fields(fields)
        has_new_output = not choices or self._remove_repeated_output(fields)
        event, new_token_count = format_event(fields | self._identity), self._count_new_tokens(reply)
        for choice in choices:
            is_finished = self._is_finished_by_index.get(choice.index, False)
            self._is_finished_by_index[choice.index] = is_finished or bool(choice.finish_reason)
            self._arguments_by_index[choice.index].add_delta(choice.delta or {})
            self._token_ids_by_index[choice.index] += choice.token_ids or ()
        if reply.usage and not choices:
            self._usage_event = event if self._request.includes_usage else b""
        elif not has_new_output:
            self._opening_token_count += new_token_count
            self._generation.record_tokens(_estimate_event_tokens(choices), None)
        elif any(map(self._is_withheld, choices)):
            self._withheld_indexes.update(choice.index for choice in choices)
            is_last = any(choice.finish_reason for choice in choices)
            self._finish_events.append(fields | self._identity if is_last else event)
            self._finish_byte_count += len(event)
            if self._finish_byte_count > MAX_REPLY_BYTES:
                raise ReplyTooLargeError
            if any(choice.get_output() for choice in choices):
                self._generation.record_tokens(_estimate_event_tokens(choices), None)
        elif self._output.is_sealed or any(choice.get_output() for choice in choices):
            self._output.seal(may_replay=self._digests is not None)
            sent_choices = [*self._opening_choices, *(fields.get("choices") or ())]
            digests = self._digests.add_choices(sent_choices) if self._digests else {}
            prompt_tokens = self._usage.prompt_tokens if self._usage else 0
            entry = encode_entry(
                Entry(self._opening_token_count + new_token_count, {}, [], prompt_tokens, digests=digests)
            )
            events = b"".join(self._opening_events) + event
            self._output.add_events(events, _estimate_event_tokens(choices), entry)
            self._opening_events, self._opening_choices, self._opening_token_count = [], [], 0
        else:
            self._opening_token_count += new_token_count
            self._opening_events.append(event)
            self._opening_choices += fields.get("choices") or ()
            self._generation.record_activity()

    def list_endings(self, reply: JsonObject | None = None) -> list[tuple[JsonObject, ReportedEnding]]:
        """Return each choice of reply, or else of the stream's last events. The caller may change it."""
        if reply is None and not (self._is_finished_by_index and all(self._is_finished_by_index.values())):
            raise EngineError("the server sent [DONE] before a finish_reason for every choice")
        if self._digests and self._digests.is_replaying:
            raise ReplayDivergedError("the replay ended inside the prefix")
        events = [reply] if reply else [event for event in self._finish_events if isinstance(event, dict)]
        choices = [choice for event in events for choice in event["choices"] if choice.get("finish_reason")]
        usage, endings = self._usage or Usage(), []
        for choice in choices:
            if reply:
                arguments, token_ids = _list_whole_arguments(choice), choice.get("token_ids") or ()
            else:
                index = choice.get("index", 0)
                arguments, token_ids = (
                    self._arguments_by_index[index].list_texts(),
                    self._token_ids_by_index[index],
                )
            # The usage is the sum of all choices.
            token_count = max(len(token_ids), (len(choices) == 1 and usage.completion_tokens) or 0)
            reason, stop = choice["finish_reason"], get_matched_stop(choice)
            endings.append(
                (choice, ReportedEnding(reason, stop, arguments, usage.prompt_tokens, token_count, token_ids))
            )
        return endings

    def finish_answer(self) -> None:
        usage, counts = self._reported_usage, _get_token_counts(self._usage, self._generation)
        if not counts.completion_tokens:
            counts = counts._replace(completion_tokens=self._token_count)
        if usage and self._request.includes_usage and not self._usage_event:
            self._usage_event = format_event(self._identity | {"choices": [], "usage": usage})
        events = (each if isinstance(each, bytes) else format_event(each) for each in self._finish_events)
        marker = b"".join([*self._opening_events, *events, self._usage_event, DONE_EVENT])
        self._generation.finish(marker, counts, usage=read_reported_usage(usage))

    def parse_whole_reply(self, body: bytes) -> tuple[JsonObject, TokenCounts]:
        fields, reply = parse_reply(body)
        if not reply.choices or not all(choice.finish_reason for choice in reply.choices):
            raise EngineError("the reply lacks a finish_reason")
        correct_cached_tokens(fields.get("usage"), self._generation.request)
        self._usage = reply.usage
        return fields | self._identity, _get_token_counts(reply.usage, self._generation)

    def remove_unrequested_fields(self, reply: JsonObject) -> None:
        """Remove hidden reasoning from a reply or event, and the token IDs that only the agent asked for."""
        hides_token_ids = "return_token_ids" in self.options and not self._request.fields.get(
            "return_token_ids"
        )
        if hides_token_ids:
            reply["prompt_token_ids"] = None
        for choice in reply.get("choices") or ():
            if hides_token_ids:
                choice["token_ids"] = None
            if self._request.omits_reasoning:
                self._remove_reasoning(choice)

    def _remove_repeated_output(self, event: JsonObject) -> bool:
        """Return False if the client has all that event holds."""
        if not (self._digests and self._digests.is_replaying):
            return True
        event.pop("prompt_token_ids", None)
        event["choices"] = list(filter(self._digests.remove_repeated_output, event["choices"]))
        return bool(event["choices"])

    def _count_new_tokens(self, reply: Reply) -> int:
        """An event may hold several tokens, and a running count may be that of only one choice."""
        self._output_count += sum(bool(choice.get_output()) for choice in reply.choices or ())
        earlier_count = self._token_count
        self._token_count = max(earlier_count, self._output_count, reply.get_generated_token_count() or 0)
        return self._token_count - earlier_count

    def _remove_reasoning(self, choice: JsonObject) -> None:
        """Also remove the tokens and log probabilities that may spell it."""
        message, index = choice.get("delta", choice.get("message")), choice.get("index", 0)
        if not isinstance(message, dict):
            return
        has_reasoning = any(map(message.get, REASONING_FIELDS))
        message.update(dict.fromkeys(message.keys() & REASONING_FIELDS))
        if any(map(message.get, OUTPUT_FIELDS)):
            self._answering_indexes.add(index)
        if has_reasoning or index not in self._answering_indexes:
            choice.update(dict.fromkeys(choice.keys() & {"logprobs", "token_ids"}))

    def _is_withheld(self, choice: Choice) -> bool:
        return (
            bool(choice.finish_reason)
            or choice.index in self._withheld_indexes
            or self._request.find_withheld_kind(choice.get_output()) in self._withheld
        )
