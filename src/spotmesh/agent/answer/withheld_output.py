"""Collects the output that goes out only with the completion marker."""

from spotmesh.agent.answer.deltas import CONTENT, JsonObject, build_arguments_delta, is_json, merge_delta


class WithheldDelta:
    __slots__ = ("_last_label", "arguments", "delta", "open_call_index")

    def __init__(self) -> None:
        self.delta: JsonObject = {}
        self.open_call_index: int | None = None
        self.arguments = ""
        """Of the call with open_call_index. The next add_delta() moves them into delta."""
        self._last_label = CONTENT

    def add_delta(self, delta: JsonObject) -> None:
        if self.open_call_index is not None and self.arguments:
            merge_delta(self.delta, build_arguments_delta(self.open_call_index, self.arguments))
        self.open_call_index, self.arguments = None, ""
        self._last_label = next(reversed(delta), self._last_label)
        merge_delta(self.delta, delta)

    def add_other_fields(self, fields: JsonObject) -> None:
        """Take the fields of a delta that are not among OUTPUT_FIELDS."""
        merge_delta(self.delta, fields)

    def remove_suffix(self, suffix: str) -> None:
        delta, label = self.delta, self._last_label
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
