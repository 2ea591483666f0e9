"""Anthropic's Messages API."""

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import EngineError
from spotmesh.agent.engine import TokenCounts
from spotmesh.agent.http_engine.replies import COMPLETE_FINISH_REASONS
from spotmesh.agent.http_engine.typed.dialect import Block, Dialect, Kind, Role, Text

_BLOCK_TYPES: dict[Kind, str] = {"reasoning": "thinking", "text": "text"}
"""Each is also the name of the field that holds the block's text."""
_KINDS = {block_type: kind for kind, block_type in _BLOCK_TYPES.items()}
_STOP_REASONS = COMPLETE_FINISH_REASONS | {"pause_turn", "model_context_window_exceeded"}
_INPUT_FIELDS = ("input_tokens", "cache_read_input_tokens", "cache_creation_input_tokens")


def _format_block(block: Block, text: str) -> JsonObject:
    block_type = _BLOCK_TYPES[block.kind]
    return {"type": block_type, block_type: text} | ({"signature": ""} if block.kind == "reasoning" else {})


class MessagesDialect(Dialect):
    path = "/v1/messages"
    prompt_field = "messages"
    limit_field = "max_tokens"
    index_field = "index"
    last_event_types = frozenset({"message_stop"})

    def __init__(self, identity: JsonObject) -> None:
        super().__init__({"id": identity["id"], "model": identity["model"]})
        self._other_indexes: set[int] = set()
        """Any other block is text or reasoning. llama.cpp closes those of a prefix without opening them."""
        self._usage: JsonObject = {}
        self._has_stop_reason = False

    @staticmethod
    def format_prefix(blocks: list[Block]) -> list[JsonObject]:
        return [{"role": "assistant", "content": [_format_block(block, block.text) for block in blocks]}]

    def read_event(self, event: JsonObject) -> Text | Role:
        match event["type"]:
            case "content_block_delta" if event["index"] not in self._other_indexes:
                delta = event["delta"]
                if (block_type := delta["type"].removesuffix("_delta")) in _KINDS:
                    return Text(event["index"], _KINDS[block_type], delta[block_type])
                return Role.STRUCTURE if block_type == "signature" else Role.DETAIL
            case "content_block_start":
                block = event["content_block"]
                if block["type"] in _KINDS and not block.get(block["type"]):
                    return Role.STRUCTURE
                self._other_indexes.add(event["index"])
            case "content_block_stop" if event["index"] not in self._other_indexes:
                return Role.CLOSING
            case "message_start":
                event["message"].update(self.identity)
                self._record_usage(event["message"])
                return Role.OPENING
            case "message_delta":
                self._check_stop_reason(event["delta"])
                self._record_usage(event)
                if not self.max_output_tokens:
                    event["delta"].update(stop_reason="max_tokens", stop_sequence=None)
                return Role.FINAL
            case "message_stop":
                if not self._has_stop_reason:
                    raise EngineError("the server sent message_stop before a stop_reason")
                return Role.FINAL
        return Role.OTHER

    def read_reply(self, reply: JsonObject) -> None:
        self._check_stop_reason(reply)
        self._record_usage(reply)
        reply.update(self.identity)
        self.may_hide_abort = reply["stop_reason"] == "tool_use"

    def get_arguments_text(self, event: JsonObject) -> str:
        return str(event["delta"].get("partial_json", "")) if event["type"] == "content_block_delta" else ""

    def format_opening(self, index: int, block: Block) -> list[JsonObject]:
        return [{"type": "content_block_start", "index": index, "content_block": _format_block(block, "")}]

    def format_text(self, index: int, block: Block, text: str) -> JsonObject:
        block_type = _BLOCK_TYPES[block.kind]
        delta = {"type": f"{block_type}_delta", block_type: text}
        return {"type": "content_block_delta", "index": index, "delta": delta}

    def format_closing(self, index: int, block: Block) -> list[JsonObject]:
        # Anthropic's types require a signature, which llama.cpp sends only here.
        delta = {"type": "signature_delta", "signature": ""}
        signature = {"type": "content_block_delta", "index": index, "delta": delta}
        closing = {"type": "content_block_stop", "index": index}
        return [signature, closing] if block.kind == "reasoning" else [closing]

    def extend_final_event(
        self, event: JsonObject, blocks: list[Block | None], token_count: int, given_count: int
    ) -> None:
        # The client keeps the input counts of the first message_start.
        if event["type"] == "message_delta":
            event["usage"] = {"output_tokens": token_count + self.counts.completion_tokens}

    def _check_stop_reason(self, fields: JsonObject) -> None:
        if (reason := fields.get("stop_reason")) not in _STOP_REASONS:
            raise EngineError(f"the server ended the answer with stop_reason {reason!r:.40}")
        self._has_stop_reason = True
        self.is_truncated = reason in ("max_tokens", "model_context_window_exceeded", "stop_sequence")

    def _record_usage(self, fields: JsonObject) -> None:
        usage = self._usage
        usage.update(
            (name, count) for name, count in (fields.get("usage") or {}).items() if isinstance(count, int)
        )
        prompt_tokens = sum(usage.get(name, 0) for name in _INPUT_FIELDS)
        self.counts = TokenCounts(
            prompt_tokens, usage.get("output_tokens", 0), usage.get("cache_read_input_tokens")
        )
