"""Lets a request with tools and an output format make a call on llama.cpp, whose grammar then has no calls.

The answer is first generated without the format. That draft is delivered if it has a call. Otherwise the
request runs as it is (journal/bugs/engines/endings-1-output-format-disables-tools.md).
"""

import msgspec

from spotmesh.agent.answer.client_fields import decode_fields
from spotmesh.agent.answer.errors import create_parameter_error
from spotmesh.agent.engine import Generation, OutputSource, TokenCounts
from spotmesh.protocol.resumability import CHOICE_COUNT_FIELDS, has_output_schema
from spotmesh.protocol.usage import TokenUsage

_CALL_MARKERS = (b'"tool_calls":[{', b'"type":"function_call"')
"""As the agent encodes them. In a JSON string, their quotes would be escaped."""


def create_call_draft(generation: Generation) -> "CallDraft | None":
    """Return None unless the answer may be either a call or formatted text."""
    start = generation.request
    # A draft has no transcript, so any output is that of the request itself.
    if start.transcript or start.endpoint == "completions" or b'"tools"' not in start.body:
        return None
    fields = decode_fields(start.body)
    if fields.get("tool_choice") == "none" or not (
        fields.get("tools") and has_output_schema(start.endpoint, fields.get)
    ):
        return None
    if any(fields.get(name) not in (None, 1) for name in CHOICE_COUNT_FIELDS):
        problem = "must be 1 in a request with both tools and an output format"
        raise create_parameter_error("n", problem, "unsupported_parameter")
    fields = {name: value for name, value in fields.items() if name not in ("response_format", "text")}
    return CallDraft(generation, msgspec.json.encode(fields))


class CallDraft:
    """Implements Generation. The client sees nothing of it before its end."""

    def __init__(self, generation: Generation, body: bytes) -> None:
        self.request = msgspec.structs.replace(generation.request, body=body)
        self.is_delivered = False
        self.record_activity = generation.record_activity
        self.record_work = generation.record_work
        self.allow_silence = generation.allow_silence
        self.expect_silence = generation.expect_silence
        self.respond = generation.respond
        self.cut = generation.cut
        self._generation = generation
        self._source: OutputSource | None = None

    @property
    def has_token(self) -> bool:
        return self._generation.has_token

    def record_tokens(self, token_count: int, source: OutputSource | None) -> None:
        self._source = source or self._source
        self._generation.record_tokens(token_count, None)

    def save_prompt_details(self, details: bytes) -> None:
        self._generation.save_prompt_details(details)
        self.request.first_prompt_details = details

    def seal(self, *, may_resume: bool = False, needs_replay: bool = False) -> None:
        """After a cut, the draft starts again."""

    def finish(
        self, end: bytes, counts: TokenCounts, last_events: bytes = b"", usage: TokenUsage | None = None
    ) -> None:
        if self._source and self.request.is_streaming:
            last_events = self._source.take_output()[0] + last_events
        if any(marker in part for marker in _CALL_MARKERS for part in (last_events, end)):
            self.is_delivered = True
            self._generation.finish(end, counts, last_events, usage)
