"""Checks that an engine's output continues the prefix. A wrong continuation is worse than an error."""

import re

import msgspec

from spotmesh.agent.answer.continuation import Continuation
from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, JsonObject
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.request import AnswerRequest
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import Prefix

_is_word = re.compile(r" \w+").fullmatch


class MislabelledContinuationError(NotResumableError):
    """The engine's parser takes the continued content for reasoning."""


class EchoMismatchError(NotResumableError):
    """The continuation does not begin with the end of the prefix that it must repeat."""


class MisparsedContinuationError(NotResumableError):
    """The engine's parser may have changed the continued content, because it does not see the prefix."""


class ContinuationOpening:
    """Checks a continuation of content up to its first visible text or call, before any of it is delivered.

    To the engine's parser, that is the start of an answer. Some parsers strip whitespace there. Some take all
    output that begins with `[`, `{` or `<` for a call, and then send nothing, or a call of whatever function
    the text names (journal/decisions/parser-probes.md).
    """

    def __init__(self, traits: EngineTraits, tools: object, *, hides_stop_text: bool) -> None:
        """hides_stop_text: the tokens of a stop string have no text, as if the parser had dropped them."""
        self._traits = traits
        self._tools = tools
        self._checks_dropped_text = bool(tools) and (traits.may_parse_leading_text or not hides_stop_text)
        self._has_unchecked_whitespace = traits.may_strip_whitespace
        self._is_open = True
        self._blank_event_count = 0
        self._call_name: object = None
        self._stripped_text = ""

    def confirm_text(self, generated_text: str, content: str) -> None:
        """Call first, with the text of the first tokens and the content that they became."""
        visible_text, visible_content = generated_text.lstrip(), content.lstrip()
        # Some tokenizers remove spaces before punctuation when they decode.
        if not "".join(visible_text.split()).startswith("".join(visible_content.split())):
            raise MisparsedContinuationError("the engine's parser changed the start of the continuation")
        whitespace, kept = generated_text.removesuffix(visible_text), content.removesuffix(visible_content)
        if whitespace.endswith(kept):
            self._stripped_text, self._has_unchecked_whitespace = whitespace.removesuffix(kept), False

    def restore_whitespace(self, delta: JsonObject) -> None:
        """Take each delta. The first with output gets the whitespace that the parser has stripped."""
        if self._stripped_text and delta:
            fields = {CONTENT: self._stripped_text + delta.pop(CONTENT, ""), **delta}
            delta.clear()
            delta.update(fields)
            self._stripped_text = ""

    def check_whitespace(self, text: str, token_count: int) -> None:
        """Take the content of each event that has output or tokens other than the end-of-turn token."""
        if self._has_unchecked_whitespace:
            self._has_unchecked_whitespace = False
            # No token has both a newline and a word, so none was stripped from such a token or before it.
            is_whole_token = token_count == 1 and not self._traits.lacks_running_counts and _is_word(text)
            if not (is_whole_token or text.startswith("\n")):
                raise MisparsedContinuationError("the engine's parser may have stripped leading whitespace")

    def add_text(self, text: str) -> None:
        self._blank_event_count += bool(text)
        self._is_open &= not text.strip()

    def add_call(self, name: object) -> None:
        if self._is_open:
            if self._traits.may_parse_leading_text:
                raise MisparsedContinuationError("the continuation begins with a call that may be text")
            self._is_open, self._call_name = False, name

    def check_end(self, token_count: int) -> None:
        """token_count is what the engine generated, including the end-of-turn token."""
        if self._checks_dropped_text and self._is_open and token_count - self._blank_event_count > 1:
            raise MisparsedContinuationError("the engine's parser dropped the continuation")
        if self._call_name:
            # Each API nests the names in its own way.
            tools = msgspec.json.encode(self._tools)
            if b'"name":' in tools and b'"name":' + msgspec.json.encode(self._call_name) not in tools:
                raise MisparsedContinuationError("the continuation begins with a call of an undeclared tool")


class ContinuationVerifier:
    """Every method raises NotResumableError if the engine does not continue the prefix."""

    def __init__(self, request: AnswerRequest, prefix: Prefix, continuation: Continuation) -> None:
        self._prefix = prefix
        self._adds_message = request.is_chat and not request.has_prefill
        self._echoed_text = continuation.echoed_text
        self._echoed_label = prefix.last_label if continuation.is_inside_reasoning else CONTENT
        self._unconfirmed_prompt_tokens = continuation.prompt_tokens
        self._needs_closing_token = continuation.is_inside_reasoning

    def check_prompt(self, prompt_tokens: int) -> None:
        if self._unconfirmed_prompt_tokens not in (None, prompt_tokens):
            raise NotResumableError("the engine ignored the prefix's token IDs")
        self._unconfirmed_prompt_tokens = None
        if self._adds_message and prompt_tokens <= self._prefix.prompt_tokens:
            raise NotResumableError("the chat template dropped the prefix")

    def check_labels(self, delta: JsonObject) -> None:
        if self._prefix.last_label == CONTENT and not delta.keys().isdisjoint(REASONING_LABELS):
            raise MislabelledContinuationError("reasoning follows content in a continuation")

    def check_delta(self, delta: JsonObject, token_count: int) -> None:
        """Also remove the echo of the prefix from delta."""
        if self._unconfirmed_prompt_tokens:
            raise NotResumableError("the engine did not confirm the prefix's token IDs")
        self.check_labels(delta)
        if self._needs_closing_token and token_count == 1 and delta.keys() == {CONTENT}:
            raise NotResumableError("the engine labels the rest of the reasoning as content")
        self._needs_closing_token &= not token_count
        if self._echoed_text and delta:
            text = delta.pop(self._echoed_label, "")
            length = min(len(text), len(self._echoed_text))
            if not length or text[:length] != self._echoed_text[:length]:
                raise EchoMismatchError("the echo differs from the prefix")
            self._echoed_text = self._echoed_text[length:]
            if text[length:]:
                delta[self._echoed_label] = text[length:]

    def check_end(self) -> None:
        if self._echoed_text:
            raise NotResumableError("the continuation ended inside the echo of the prefix")
