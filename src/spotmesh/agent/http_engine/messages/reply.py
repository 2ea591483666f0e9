"""Translates a chat's events or whole reply into those of the Messages API. Performs no I/O."""

import itertools
from collections.abc import Sequence

import msgspec

from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, JsonObject, is_json
from spotmesh.agent.answer.errors import InvalidCallError
from spotmesh.agent.answer.transcript import Prefix
from spotmesh.agent.http_engine.endings import CallArguments
from spotmesh.agent.http_engine.finish_reason import FILTER_REASONS, LIMIT_REASONS, get_matched_stop

_BLOCK_TYPES = dict.fromkeys(REASONING_LABELS, "thinking") | {CONTENT: "text"}
"""By label, in the order of generation. A type is also the name of the field that holds the block's text."""


def _list_texts(message: JsonObject) -> dict[str, str]:
    """Return the text by block type. Some servers repeat the reasoning under both of its labels."""
    texts = ((block_type, message.get(label)) for label, block_type in _BLOCK_TYPES.items())
    return {block_type: text for block_type, text in texts if text and isinstance(text, str)}


def _format_text_block(block_type: str, text: str) -> JsonObject:
    return {"type": block_type, block_type: text} | ({"signature": ""} if block_type == "thinking" else {})


def _format_call_block(call: JsonObject, default_id: str, arguments: JsonObject) -> JsonObject:
    call_id, name = call.get("id") or default_id, (call.get("function") or {}).get("name") or ""
    return {"type": "tool_use", "id": call_id, "name": name, "input": arguments}


def _decode_arguments(text: str) -> JsonObject | None:
    try:
        return msgspec.json.decode(text or "{}", type=JsonObject)
    except (msgspec.DecodeError, RecursionError):
        return None


def _format_usage(usage: JsonObject) -> JsonObject:
    """Anthropic's input_tokens excludes the cached ones."""
    cached_count = (usage.get("prompt_tokens_details") or {}).get("cached_tokens")
    return {
        "input_tokens": max(0, (usage.get("prompt_tokens") or 0) - (cached_count or 0)),
        "output_tokens": usage.get("completion_tokens") or 0,
        **({} if cached_count is None else {"cache_read_input_tokens": cached_count}),
    }


class ReplyTranslator:
    """Its state follows from the text that the client has, so a translator on another replica can go on.

    The message opens with its first output, and a block closes only when the next opens or the message ends.
    """

    def __init__(
        self, identity: JsonObject, stop_strings: Sequence[str], prefix: Prefix, echoed_message: JsonObject
    ) -> None:
        """echoed_message is the client's prefill, if the chat's output begins with it."""
        self.opening_usage: JsonObject = {}
        """A chat's usage, as far as it is known before the first output."""
        self._identity = identity
        self._stop_strings = stop_strings
        self._has_refusal = False
        self._echoed_texts = _list_texts(echoed_message)
        delivered_types = self._remove_echo(prefix.texts)
        block_types = (each for each in map(_BLOCK_TYPES.get, prefix.labels) if each in delivered_types)
        self._block_types = [each for each, _ in itertools.groupby(block_types)]
        self._block_indexes_by_call: dict[int, int] = {}
        self._arguments = CallArguments()
        self._last_choice: JsonObject = {}
        self._usage: JsonObject = {}

    @property
    def has_output(self) -> bool:
        return bool(self._block_types)

    def translate_whole_reply(self, reply: JsonObject) -> JsonObject:
        choice = reply["choices"][0]
        calls = choice["message"].get("tool_calls") or ()
        texts = [call["function"].get("arguments") or "" for call in calls]
        content = list(itertools.starmap(_format_text_block, self._remove_echo(choice["message"]).items()))
        ending = self._format_ending(choice, texts)
        for index, call in enumerate(calls):
            # If they are invalid, the stop_reason says that the call is incomplete.
            arguments = _decode_arguments(texts[index]) or {}
            content.append(_format_call_block(call, f"toolu_{self._identity['id']}_{index}", arguments))
        return self._format_message(content, **ending, usage=_format_usage(reply.get("usage") or {}))

    def translate_event(self, event: JsonObject) -> list[JsonObject]:
        events = []
        self._usage = event.get("usage") or self._usage
        for choice in event.get("choices") or ():
            delta = choice.get("delta") or {}
            for block_type, text in self._remove_echo(delta).items():
                if self._block_types[-1:] != [block_type]:
                    events += self._open_block(_format_text_block(block_type, ""))
                events.append(self._format_delta({"type": f"{block_type}_delta", block_type: text}))
            for call in delta.get("tool_calls") or ():
                events += self._translate_call(call)
            if choice.get("finish_reason"):
                self._last_choice = choice
        return events

    def format_end(self) -> list[JsonObject]:
        ending = self._format_ending(self._last_choice, self._arguments.list_texts())
        last_delta = {"type": "message_delta", "delta": ending, "usage": _format_usage(self._usage)}
        return [*self._close_block(), last_delta, {"type": "message_stop"}]

    def _remove_echo(self, message: JsonObject) -> dict[str, str]:
        """Return the new text of message by block type."""
        texts = _list_texts(message)
        if (refusal := message.get("refusal")) and isinstance(refusal, str):
            self._has_refusal, texts["text"] = True, texts.get("text", "") + refusal
        if self._echoed_texts.get("text"):
            # The prefill's text has closed its reasoning, to which the template may have added whitespace.
            texts.pop("thinking", None)
        for block_type in texts.keys() & self._echoed_texts.keys():
            text, echoed_text = texts[block_type], self._echoed_texts.pop(block_type)
            if echoed_text.startswith(text):
                self._echoed_texts[block_type] = echoed_text[len(text) :]
                del texts[block_type]
            else:
                texts[block_type] = text.removeprefix(echoed_text)
        return texts

    def _format_ending(self, choice: JsonObject, arguments: list[str]) -> JsonObject:
        """arguments has the text of each call."""
        stop_text = get_matched_stop(choice)
        if choice["finish_reason"] in LIMIT_REASONS:
            reason = "max_tokens"
        elif choice["finish_reason"] in FILTER_REASONS or self._has_refusal:
            reason = "refusal"
        elif stop_text in self._stop_strings:
            return {"stop_reason": "stop_sequence", "stop_sequence": stop_text}
        elif choice["finish_reason"] == "stop" and self._stop_strings and not all(map(is_json, arguments)):
            # The server has not named the stop string that cut the call.
            stop_text = self._stop_strings[0] if len(self._stop_strings) == 1 else None
            return {"stop_reason": "stop_sequence", "stop_sequence": stop_text}
        elif None not in map(_decode_arguments, arguments):
            reason = "tool_use" if arguments else "end_turn"
        else:
            raise InvalidCallError("The model wrote a tool call whose arguments are not a JSON object.")
        return {"stop_reason": reason, "stop_sequence": None}

    def _format_message(self, content: list[JsonObject], **fields: object) -> JsonObject:
        return {**self._identity, "type": "message", "role": "assistant", "content": content, **fields}

    def _translate_call(self, call: JsonObject) -> list[JsonObject]:
        events, call_index = [], call.get("index", 0)
        if call_index not in self._block_indexes_by_call:
            self._block_indexes_by_call[call_index] = len(self._block_types)
            events = self._open_block(
                _format_call_block(call, f"toolu_{self._identity['id']}_{call_index}", {})
            )
        text = (call.get("function") or {}).get("arguments") or ""
        self._arguments.add_text(call_index, text)
        if text:
            event = self._format_delta({"type": "input_json_delta", "partial_json": text})
            events.append(event | {"index": self._block_indexes_by_call[call_index]})
        return events

    def _open_block(self, block: JsonObject) -> list[JsonObject]:
        events = self._close_block()
        events.append(
            {"type": "content_block_start", "index": len(self._block_types), "content_block": block}
        )
        self._block_types.append(block["type"])
        return events

    def _close_block(self) -> list[JsonObject]:
        """Open the message instead if it has no block yet."""
        if not self._block_types:
            usage = _format_usage(self.opening_usage) | {"output_tokens": 0}
            message = self._format_message([], stop_reason=None, stop_sequence=None, usage=usage)
            return [{"type": "message_start", "message": message}]
        closing = {"type": "content_block_stop", "index": len(self._block_types) - 1}
        if self._block_types[-1] == "thinking":
            return [self._format_delta({"type": "signature_delta", "signature": ""}), closing]
        return [closing]

    def _format_delta(self, delta: JsonObject) -> JsonObject:
        return {"type": "content_block_delta", "index": len(self._block_types) - 1, "delta": delta}
