"""Presents a generation of /v1/messages to the engine's adapter as a chat."""

import msgspec

from spotmesh.agent.answer.client_fields import decode_fields
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.request import parse_answer_request
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import decode_transcript
from spotmesh.agent.engine import Generation, OutputSource, TokenCounts
from spotmesh.agent.http_engine.messages.reply import ReplyTranslator
from spotmesh.agent.http_engine.messages.request import replace_with_chat, translate_request
from spotmesh.agent.http_engine.sse import DONE_PAYLOAD, EventParser, format_typed_events
from spotmesh.protocol.frames import Start
from spotmesh.protocol.usage import TokenUsage


def _echoes_prefill(chat: Start, traits: EngineTraits) -> bool:
    """llama.cpp does so only in a whole reply, which the agent asks for only if the answer is opaque."""
    return traits.echoes_prefix or (
        traits.has_timings and not chat.is_streaming and parse_answer_request(chat, traits).is_opaque
    )


class MessagesGeneration:
    """Implements Generation and OutputSource. The transcript is that of the chat."""

    def __init__(self, generation: Generation, traits: EngineTraits) -> None:
        start = generation.request
        fields = translate_request(start.body, traits)
        self.request = replace_with_chat(start, fields)
        self.record_activity = generation.record_activity
        self.record_work = generation.record_work
        self.allow_silence = generation.allow_silence
        self.expect_silence = generation.expect_silence
        self.seal = generation.seal
        self.respond = generation.respond
        self.cut = generation.cut
        self._generation = generation
        identity = {"id": start.completion_id, "model": fields["model"]}
        is_echoed = fields.get("continue_final_message") and _echoes_prefill(self.request, traits)
        prefill = fields["messages"][-1] if is_echoed else {}
        prefix = decode_transcript(start.transcript if start.is_streaming else b"")
        self._translator = ReplyTranslator(identity, fields.get("stop", ()), prefix, prefill)
        self._source: OutputSource | None = None
        self._events = self._entries = b""

    @property
    def has_token(self) -> bool:
        return self._generation.has_token

    def record_tokens(self, token_count: int, source: OutputSource | None) -> None:
        if source and self.request.is_streaming:
            self._source, source = source, self
        self._generation.record_tokens(token_count, source)

    def save_prompt_details(self, details: bytes) -> None:
        self._generation.save_prompt_details(details)
        self.request.first_prompt_details = details

    def take_output(self) -> tuple[bytes, bytes]:
        self._translate_output()
        output, self._events, self._entries = (self._events, self._entries), b"", b""
        return output

    def finish(
        self, end: bytes, counts: TokenCounts, last_events: bytes = b"", usage: TokenUsage | None = None
    ) -> None:
        if not self.request.is_streaming:
            reply = self._translator.translate_whole_reply(decode_fields(end))
            self._generation.finish(msgspec.json.encode(reply), counts, usage=usage)
            return
        # The output may be taken only after this call, but precedes these events.
        self._translate_output()
        self._set_opening_usage(counts.prompt_tokens, None)
        last_events = format_typed_events(self._translate_events(last_events))
        marker = self._translate_events(end) + self._translator.format_end()
        self._generation.finish(format_typed_events(marker), counts, last_events, usage)

    def _translate_output(self) -> None:
        if source := self._source:
            self._source = None
            events, entries = source.take_output()
            if not self._translator.has_output:
                prefix = decode_transcript(entries)
                self._set_opening_usage(prefix.prompt_tokens, prefix.cached_tokens)
            self._events += format_typed_events(self._translate_events(events))
            self._entries += entries

    def _set_opening_usage(self, prompt_tokens: int, cached_tokens: int | None) -> None:
        if prompt_tokens:
            details = {"cached_tokens": cached_tokens}
            self._translator.opening_usage = {
                "prompt_tokens": prompt_tokens,
                "prompt_tokens_details": details,
            }

    def _translate_events(self, data: bytes) -> list[JsonObject]:
        payloads = (event.data for event in EventParser().parse_bytes(data))
        return [
            event
            for payload in payloads
            if payload != DONE_PAYLOAD
            for event in self._translator.translate_event(decode_fields(payload))
        ]
