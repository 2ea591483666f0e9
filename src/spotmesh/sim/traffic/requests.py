"""The bytes that a client sends. No I/O."""

import uuid

import msgspec

from spotmesh.protocol.envelope import RESUME_HEADER
from spotmesh.sim.records import RunMetadata
from spotmesh.sim.records.engine_log import RESIDENCY_FIELD
from spotmesh.sim.records.history import Kind
from spotmesh.sim.records.types import derive_resident_key
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.traffic.arrivals import Arrival
from spotmesh.sim.traffic.attempts import Request
from spotmesh.sim.traffic.judge import TOOL_NAME, ExpectedAnswer
from spotmesh.sim.traffic.prompts import PromptWriter

_TOOL_PARAMETERS = {"type": "object", "properties": {"text": {"type": "string"}}, "required": ["text"]}
_LENGTH_FIELD = b'"simulated_answer":{"token_count":%d,"prompt_bytes":%d},'
_KIND_FIELDS: dict[int, dict[str, object]] = {
    Kind.TEXT: {},
    Kind.STOP: {"stop": ["\n\n###"]},
    Kind.TOOLS: {
        "tools": [{"type": "function", "function": {"name": TOOL_NAME, "parameters": _TOOL_PARAMETERS}}],
        "tool_choice": "auto",
        "parallel_tool_calls": True,
    },
    Kind.REASONING: {"reasoning_effort": "low"},
}


def create_request_id(unix_time: float, seed: int) -> str:
    """Return a UUIDv7 whose random part is the 62-bit seed."""
    return str(uuid.UUID(int=int(unix_time * 1000) << 80 | 0x7 << 76 | 0b10 << 62 | seed))


class RequestEncoder:
    def __init__(self, scenario: Scenario, metadata: RunMetadata) -> None:
        self._is_streaming = metadata.is_streaming
        self._answer_limit = scenario.traffic.answer_limit
        self._geographies = scenario.geographies
        self._prompts = PromptWriter(scenario)
        common_fields: dict[str, object] = {"model": metadata.model}
        if metadata.is_streaming:
            common_fields |= {"stream": True, "stream_options": {"include_usage": True}}
        self._body_starts = {
            (kind, is_flex): msgspec.json.encode(common_fields | fields | tier_fields)[:-1]
            for kind, fields in _KIND_FIELDS.items()
            for is_flex, tier_fields in ((False, {}), (True, {"service_tier": "flex"}))
        }
        template = b"Authorization: Bearer %b\r\nContent-Type: application/json\r\n"
        if not metadata.reuses_connections:
            template += b"Connection: close\r\n"
        self._headers = template % metadata.api_key.encode()
        self._resident_headers = {
            name: template % derive_resident_key(metadata.api_key, name).encode()
            for name in scenario.traffic.residency
        }

    def create_expected_answer(self, arrival: Arrival) -> ExpectedAnswer:
        prompt = self._prompts.create_prompt(arrival)
        is_below_limit = arrival.output_tokens < (self._answer_limit or 0)
        return ExpectedAnswer(
            prompt, arrival.output_tokens, arrival.is_chat, self._is_streaming, arrival.kind, is_below_limit
        )

    def encode_body(self, arrival: Arrival, prompt: bytes) -> bytes:
        if arrival.is_chat:
            messages = self._prompts.split_messages(arrival, prompt)
            items = [b'{"role":"%b","content":"%b"}' % message for message in messages]
            prompt_field = b'"messages":[%b]' % b",".join(items)
        else:
            prompt_field = b'"prompt":"%b"' % prompt
        length_field = b""
        if self._answer_limit is not None:
            length_field = _LENGTH_FIELD % (arrival.output_tokens, len(prompt))
        start = self._body_starts[arrival.kind, arrival.is_flex]
        if arrival.is_resident:
            start = b"%b%d,%b" % (RESIDENCY_FIELD, self._geographies.index(arrival.geography), start[1:])
        return b'%b,"user":"tenant-%d","max_tokens":%d,%b%b}' % (
            start,
            arrival.tenant,
            self._answer_limit or arrival.output_tokens,
            length_field,
            prompt_field,
        )

    def encode_request(
        self, authority: bytes, request: Request, body: bytes, resume_header: str = ""
    ) -> bytes:
        arrival = request.arrival
        path = b"chat/completions" if arrival.is_chat else b"completions"
        headers = self._resident_headers[arrival.geography] if arrival.is_resident else self._headers
        if resume_header:
            headers += f"{RESUME_HEADER}: {resume_header}\r\n".encode()
        return (
            b"POST /v1/%b HTTP/1.1\r\nHost: %b\r\n%bIdempotency-Key: %b\r\nContent-Length: %d\r\n\r\n%b"
            % (path, authority, headers, request.request_id.encode(), len(body), body)
        )
