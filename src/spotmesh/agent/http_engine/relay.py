"""Translates a server's events into calls on a Generation. Performs no I/O.

Plain text becomes chunks, from which a router can resume. From the first event that is more than plain text,
events pass through whole. Finish and usage events are held until [DONE], and become the completion marker.
"""

from collections.abc import Set

import msgspec

from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.errors import NotResumableError, UpstreamError
from spotmesh.agent.http_engine.replies import Choice, JsonObject, Reply, Usage, parse_reply
from spotmesh.agent.http_engine.request import UpstreamRequest
from spotmesh.agent.http_engine.sse import DONE_PAYLOAD
from spotmesh.protocol.frames import Start, encode_chunk

PLAIN_EVENT_FIELDS = frozenset(
    {"id", "object", "created", "model", "choices", "usage", "system_fingerprint", "service_tier"}
)
PLAIN_CHOICE_FIELDS = frozenset({"index", "delta", "text", "finish_reason"})
PLAIN_DELTA_FIELDS = frozenset({"role", "content"})


def encode_reply(fields: JsonObject, start: Start, request: UpstreamRequest) -> bytes:
    """Give the reply the identity that the client has seen in earlier events, maybe from another replica."""
    identity = {"id": start.completion_id, "created": start.created}
    if "model" in request.fields:
        identity["model"] = request.fields["model"]
    return msgspec.json.encode(fields | identity)


def _has_other_fields(fields: JsonObject, names: Set[str]) -> bool:
    return any(fields[name] not in (None, "", [], {}) for name in fields.keys() - names)


def _is_plain_text(fields: JsonObject, choices: list[Choice]) -> bool:
    if len(choices) != 1 or choices[0].index != 0:
        return False
    delta, choice_fields = choices[0].delta or {}, fields["choices"][0]
    if _has_other_fields(delta, PLAIN_DELTA_FIELDS) or not isinstance(delta.get("content") or "", str):
        return False
    if choices[0].finish_reason:
        # The event joins the completion marker, where fields such as stop_reason and timings survive.
        return not choice_fields.get("logprobs")
    return not (
        _has_other_fields(fields, PLAIN_EVENT_FIELDS) or _has_other_fields(choice_fields, PLAIN_CHOICE_FIELDS)
    )


class StreamRelay:
    def __init__(self, generation: Generation, request: UpstreamRequest) -> None:
        self.is_finished = False
        self.has_output = False
        self._generation = generation
        self._start = generation.request
        self._request = request
        self._is_passing_through = request.includes_continuous_usage
        self._echoed_text = request.echoed_text
        self._regenerated_text = request.regenerated_text
        self._role_event: JsonObject | None = None
        self._finish_events: list[JsonObject] = []
        self._usage_event: JsonObject = {}
        self._usage: Usage | None = None
        self._finish_reasons: dict[int, str | None] = {}
        self._accounted_token_count = 0
        self._regenerated_token_count = 0
        self._delivered_token_count = 0
        self._is_over_limit = False

    def handle_event(self, payload: bytes) -> None:
        if payload == DONE_PAYLOAD:
            self._finish_answer()
            return
        fields, reply = parse_reply(payload)
        if reply.usage:
            self._usage, self._usage_event = reply.usage, fields
            if not self._request.includes_continuous_usage:
                fields = {name: value for name, value in fields.items() if name != "usage"}
        if not reply.choices:
            if not reply.usage and _has_other_fields(fields, PLAIN_EVENT_FIELDS):
                self._pass_through(fields, is_final=any(self._finish_reasons.values()))
            return
        is_final = False
        for choice in reply.choices:
            reason = choice.finish_reason or self._finish_reasons.get(choice.index)
            self._finish_reasons[choice.index] = reason
            is_final = is_final or bool(reason)
        if self._request.hides_timings and not is_final:
            fields.pop("timings", None)
        if self._is_passing_through or self._finish_events or not _is_plain_text(fields, reply.choices):
            self._pass_through(fields, is_final=is_final)
        else:
            self._handle_plain_text(fields, reply, reply.choices[0])

    def _pass_through(self, fields: JsonObject, *, is_final: bool) -> None:
        if self._start.prefix and fields.get("choices"):
            # A reasoning or tool-call parser that starts mid-answer may misread plain text.
            raise NotResumableError("the continuation is more than plain text")
        if is_final:
            self._finish_events.append(fields)
            return
        self._is_passing_through = True
        for event in (*self._take_role_event(), fields):
            self._generation.add_event(encode_reply(event, self._start, self._request))
        self.has_output = True

    def _take_role_event(self) -> list[JsonObject]:
        """Return the opening event if no chunk has made the router compose one."""
        event, self._role_event = self._role_event, None
        return [event] if event and not self.has_output and not self._start.prefix else []

    def _handle_plain_text(self, fields: JsonObject, reply: Reply, choice: Choice) -> None:
        if text := self._skip_echo(choice.get_text()):
            total = reply.get_generated_token_count()
            token_count = 1 if total is None else max(0, total - self._accounted_token_count)
            self._accounted_token_count += token_count
            self._deliver_text(text, token_count)
        if choice.finish_reason:
            no_text: JsonObject = {"delta": {}} if self._start.endpoint == "chat" else {"text": ""}
            fields["choices"][0].update(no_text)
            self._finish_events.append(fields)
        elif choice.delta and choice.delta.get("role") and not choice.get_text():
            self._role_event = fields

    def _skip_echo(self, text: str) -> str:
        text, self._echoed_text = _remove_overlap(text, self._echoed_text)
        return text

    def _deliver_text(self, text: str, token_count: int) -> None:
        text, self._regenerated_text = _remove_overlap(text, self._regenerated_text)
        if not text:
            self._regenerated_token_count += token_count
            return
        limit = self._request.remaining_token_count
        if self._is_over_limit or (limit is not None and self._delivered_token_count + token_count > limit):
            self._is_over_limit = True
            return
        self.has_output = True
        self._delivered_token_count += token_count
        self._generation.add_chunks(encode_chunk(text), token_count)
        if token_count != 1:
            self._generation.add_token_surplus(token_count - 1)

    def _count_tokens(self) -> tuple[int, int]:
        """Return the counts of the client's prompt and of the whole answer."""
        start = self._start
        usage = self._usage or Usage(start.prompt_token_count, self._accounted_token_count)
        given_token_count = max(0, start.prefix_token_count - self._regenerated_token_count)
        completion_tokens = given_token_count + usage.completion_tokens
        if self._is_over_limit:
            completion_tokens = start.prefix_token_count + self._delivered_token_count
        return max(0, usage.prompt_tokens - given_token_count), completion_tokens

    def _finish_answer(self) -> None:
        reasons = [reason for _, reason in sorted(self._finish_reasons.items()) if reason]
        if not reasons or len(reasons) < len(self._finish_reasons):
            raise UpstreamError("the server sent [DONE] before a finish_reason for every choice")
        if self._echoed_text or self._regenerated_text:
            raise NotResumableError("the continuation ended before the end of the prefix")
        remaining_token_count = self._request.remaining_token_count
        prompt_tokens, completion_tokens = self._count_tokens()
        if remaining_token_count is not None:
            limit = self._start.prefix_token_count + remaining_token_count
            if self._is_over_limit or completion_tokens > limit:
                completion_tokens = min(completion_tokens, limit)
                reasons[0] = self._finish_events[0]["choices"][0]["finish_reason"] = "length"
        events = [*self._take_role_event(), *self._finish_events]
        if self._request.includes_usage:
            events.append(self._build_usage_event(prompt_tokens, completion_tokens))
        self.is_finished = True
        marker_events = [encode_reply(event, self._start, self._request) for event in events]
        self._generation.finish(reasons[0], prompt_tokens, completion_tokens, marker_events)

    def _build_usage_event(self, prompt_tokens: int, completion_tokens: int) -> JsonObject:
        event = self._usage_event or self._finish_events[-1]
        # After a resume, details such as cached_tokens would describe the extended prompt.
        details = {} if self._start.prefix else event.get("usage") or {}
        counts = {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": completion_tokens,
            "total_tokens": prompt_tokens + completion_tokens,
        }
        return event | {"choices": [], "usage": details | counts}


def _remove_overlap(text: str, expected_text: str) -> tuple[str, str]:
    """Return both strings without their common start, which must be the whole of one of them."""
    length = min(len(text), len(expected_text))
    if text[:length] != expected_text[:length]:
        raise NotResumableError("the continuation diverges from the end of the prefix")
    return text[length:], expected_text[length:]
