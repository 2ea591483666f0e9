"""OpenAI's Responses API, without stored responses."""

import math

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import EngineError
from spotmesh.agent.answer.sampling import PENALTY_FIELDS
from spotmesh.agent.engine import TokenCounts
from spotmesh.agent.http_engine.responses.blocks import Block, Kind, Role, Text

PATH = "/v1/responses"
LIMIT_FIELD = "max_output_tokens"
LAST_EVENT_TYPES = frozenset({"response.completed", "response.incomplete"})
FIXED_FIELDS = {"store": False}
"""Set in every request."""
RAW_MESSAGES_FIELD = "enable_response_messages"

_PART_TYPES: dict[Kind, str] = {"reasoning": "reasoning_text", "text": "output_text"}
_KINDS_BY_DELTA_TYPE = {f"response.{part_type}.delta": kind for kind, part_type in _PART_TYPES.items()}
_PART_EVENT_TYPES = frozenset(
    {f"response.{part_type}.done" for part_type in _PART_TYPES.values()}
    | {f"response.{part}_part.{step}" for part in ("content", "reasoning") for step in ("added", "done")}
)
_TEXT_ITEM_TYPES = ("message", "reasoning")
OPENING_TYPES = ("response.created", "response.queued", "response.in_progress")


def _format_part(block: Block, text: str) -> JsonObject:
    part: JsonObject = {"type": _PART_TYPES[block.kind], "text": text}
    return part | {"annotations": []} if block.kind == "text" else part


def _format_item(block: Block, status: str, parts: list[JsonObject]) -> JsonObject:
    item = {"id": block.id, "status": status, "content": parts}
    return item | (
        {"type": "message", "role": "assistant"}
        if block.kind == "text"
        else {"type": "reasoning", "summary": []}
    )


def _format_whole_item(block: Block, status: str = "completed") -> JsonObject:
    return _format_item(block, status, [_format_part(block, block.text)])


def _format_part_event(event_type: str, index: int, block: Block, **fields: object) -> JsonObject:
    return {
        "type": f"response.{event_type}",
        "item_id": block.id,
        "output_index": index,
        "content_index": 0,
        **fields,
    }


def get_prompt_items(fields: JsonObject) -> list[JsonObject]:
    prompt = fields["input"]
    return [{"role": "user", "content": prompt}] if isinstance(prompt, str) else list(prompt)


def format_prefix(blocks: list[Block]) -> list[JsonObject]:
    """Return the prompt items that ask the server to continue blocks."""
    return [*map(_format_whole_item, blocks[:-1]), _format_whole_item(blocks[-1], "in_progress")]


class ResponseEvents:
    """Reads one of the server's streams, and formats the events that continue it."""

    def __init__(self, identity: JsonObject) -> None:
        self.identity = identity
        """The answer's `id`, `model` and `created_at`, which stay the same when it moves."""
        self.counts = TokenCounts(0, 0, None)
        self.is_truncated = False
        """A token limit ended the answer. Any other ending may hide an abort."""
        self.penalties: dict[str, float] = {}
        """The non-zero penalties that the server reports for this answer."""
        self.max_output_tokens = self.max_total_tokens = math.inf
        """An answer that reaches either is truncated, whatever the server reports."""
        self.reply: JsonObject = {}
        """The final response."""
        self.raw_messages: list[JsonObject] | None = None
        """The output as the server reports it under RAW_MESSAGES_FIELD."""
        self.hides_raw_messages = False
        """The agent asked for them, and the client did not."""
        self._indexes_by_id: dict[str, int] = {}
        self._item_count = 0
        self._text_indexes: set[int] = set()
        """Of the items that are messages or reasoning."""
        self._part_indexes: set[int] = set()
        """Of the items that have a part."""

    def read_event(self, event: JsonObject) -> Text | Role:
        """Classify the server's event, and give it the answer's identity. Raise if it reports a failure."""
        event_type = event["type"]
        if event_type in OPENING_TYPES:
            event["response"] = {"output": [], **event["response"], **self.identity}
            return Role.OPENING
        if event_type in LAST_EVENT_TYPES or event_type == "response.failed":
            reported_status = event["response"].get("status")
            self.read_reply(event["response"])
            if event["response"]["status"] != reported_status:
                event["type"] = "response.incomplete"
            return Role.FINAL
        self._add_indexes(event)
        if event_type in _KINDS_BY_DELTA_TYPE and not event["content_index"] and not event.get("logprobs"):
            return Text(
                event["output_index"], _KINDS_BY_DELTA_TYPE[event_type], event["delta"], event["item_id"]
            )
        if event_type in _PART_EVENT_TYPES and not event["content_index"]:
            self._part_indexes.add(event["output_index"])
            return Role.STRUCTURE
        if (item := event.get("item")) and item["type"] in _TEXT_ITEM_TYPES:
            self._text_indexes.add(event["output_index"])
            if item.get("content"):
                self._part_indexes.add(event["output_index"])
            return Role.CLOSING if event_type == "response.output_item.done" else Role.STRUCTURE
        if event.keys().isdisjoint(("output_index", "item", "delta")):
            # It belongs to no item, so it is no part of a call.
            return Role.STRUCTURE
        return Role.DETAIL if event.get("output_index") in self._text_indexes else Role.OTHER

    def list_omitted_events(self, text: Text) -> list[JsonObject]:
        """llama.cpp opens no part in a reasoning item."""
        if text.block_index in self._part_indexes:
            return []
        self._part_indexes.add(text.block_index)
        return self.format_opening(text.block_index, Block(text.kind, id=text.block_id))[1:]

    def read_reply(self, reply: JsonObject) -> None:
        if (status := reply.get("status")) not in ("completed", "incomplete"):
            message = str((reply.get("error") or {}).get("message") or "")
            raise EngineError(f"the server ended the answer with status {status!r:.40}", message)
        self.reply = reply
        reply.update(self.identity)
        if reply.get("input_messages"):
            self.raw_messages = [dict(message) for message in reply.get("output_messages") or ()]
        if self.hides_raw_messages:
            reply.update(input_messages=None, output_messages=None)
        self.penalties = {name: reply[name] for name in PENALTY_FIELDS if reply.get(name)}
        usage = reply.get("usage") or {}
        cached_tokens = (usage.get("input_tokens_details") or {}).get("cached_tokens")
        self.counts = TokenCounts(
            int(usage.get("input_tokens") or 0),
            int(usage.get("output_tokens") or 0),
            None if cached_tokens is None else int(cached_tokens),
        )
        input_count, output_count, _ = self.counts
        is_empty_raw_reply = self.raw_messages is not None and not reply.get("output")
        if status == "incomplete" and is_empty_raw_reply and output_count < (reply.get(LIMIT_FIELD) or 0):
            # With a Harmony model, vLLM reports an abort before the first message as the token limit.
            raise EngineError(f"the server ended an empty answer before its {LIMIT_FIELD}")
        if status == "completed" and output_count >= min(
            self.max_output_tokens, self.max_total_tokens - input_count
        ):
            self.mark_truncated("length")
        self.is_truncated = reply["status"] == "incomplete"
        if self.is_truncated and reply.get("output"):
            reply["output"][-1]["status"] = "incomplete"

    def mark_truncated(self, finish_reason: str) -> None:
        """This API has no reason for a stop string."""
        details = {"reason": LIMIT_FIELD} if finish_reason == "length" else None
        self.reply.update(status="incomplete", incomplete_details=details)
        self.reply.pop("completed_at", None)
        self.is_truncated = True
        for item in (self.reply.get("output") or ())[-1:]:
            item["status"] = "incomplete"

    def list_arguments(self) -> list[str]:
        """Return those of each call in the final response."""
        items = self.reply.get("output") or ()
        return [str(item.get("arguments") or "") for item in items if item.get("type") == "function_call"]

    def get_arguments_text(self, event: JsonObject) -> str:
        return str(event["delta"]) if event["type"] == "response.function_call_arguments.delta" else ""

    def correct_last_events(self, events: list[JsonObject]) -> None:
        """Make the events of the completion marker agree with the last of them."""
        if self.is_truncated and (items := events[-1]["response"].get("output")):
            events[-1]["type"], items[-1]["status"] = "response.incomplete", "incomplete"
            for event in events:
                if (
                    event["type"] == "response.output_item.done"
                    and event.get("output_index") == len(items) - 1
                ):
                    event["item"]["status"] = "incomplete"

    def format_opening(self, index: int, block: Block) -> list[JsonObject]:
        item = _format_item(block, "in_progress", [])
        return [
            {"type": "response.output_item.added", "output_index": index, "item": item},
            _format_part_event("content_part.added", index, block, part=_format_part(block, "")),
        ]

    def format_text(self, index: int, block: Block, text: str) -> JsonObject:
        return _format_part_event(f"{_PART_TYPES[block.kind]}.delta", index, block, delta=text, logprobs=[])

    def format_closing(self, index: int, block: Block) -> list[JsonObject]:
        return [
            _format_part_event(f"{_PART_TYPES[block.kind]}.done", index, block, text=block.text, logprobs=[]),
            _format_part_event("content_part.done", index, block, part=_format_part(block, block.text)),
            {"type": "response.output_item.done", "output_index": index, "item": _format_whole_item(block)},
        ]

    def extend_final_event(
        self, event: JsonObject, blocks: list[Block | None], token_count: int, input_count: int
    ) -> None:
        """Make a continuation's final event describe the whole answer.

        blocks is the client's output, with None for each other block. token_count is that of the prefix,
        and input_count that of the client's prompt.
        """
        response = event["response"]
        other_items = [item for item in response["output"] if item["type"] not in _TEXT_ITEM_TYPES]
        if len(other_items) != blocks.count(None):
            raise EngineError("the final response differs from the items that the server streamed")
        response["output"] = [_format_whole_item(block) if block else other_items.pop(0) for block in blocks]
        if response.get(LIMIT_FIELD):
            response[LIMIT_FIELD] += token_count
        if usage := response.get("usage"):
            usage["input_tokens"] = input_count
            usage["output_tokens"] = self.counts.completion_tokens + token_count
            usage["total_tokens"] = input_count + usage["output_tokens"]
            if (details := usage.get("input_tokens_details")) and details.get("cached_tokens"):
                details["cached_tokens"] = min(details["cached_tokens"], input_count)

    def _add_indexes(self, event: JsonObject) -> None:
        """llama.cpp omits them, and OpenAI's SDKs need them to assemble a response."""
        item = event.get("item") or {}
        item_id = event.get("item_id") or item.get("id") or item.get("call_id")
        if item_id is None:
            return
        if event["type"] == "response.output_item.added":
            self._indexes_by_id[item_id] = self._item_count
            self._item_count += 1
        event.setdefault("output_index", self._indexes_by_id.get(item_id, self._item_count - 1))
        if event["type"] in _KINDS_BY_DELTA_TYPE or event["type"] in _PART_EVENT_TYPES:
            event.setdefault("content_index", 0)
