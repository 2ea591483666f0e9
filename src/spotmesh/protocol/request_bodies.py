"""The fields that the router reads of each endpoint's JSON body. All others go to the engine unread.

A body's *segments* are its prompt as UTF-8, in the order in which a chat template renders it. They give the
estimate of its tokens, and identify the prefix that an engine may have cached.
"""

import array
import re
from collections.abc import Collection, Iterable
from operator import attrgetter
from typing import TYPE_CHECKING, Annotated, Any, ClassVar

import msgspec
from msgspec import Raw

from spotmesh.config.engine import WithheldOutput
from spotmesh.protocol.load import Endpoint
from spotmesh.protocol.resumability import GRAMMAR_FIELDS, READ_FIELDS, allows_continuation, has_output_schema

BYTES_PER_TOKEN = 4
MEDIA_PART_BYTES = 4096
"""An image or audio part costs the engine about as much as this much text, whatever its encoded size."""
MAX_ITEMS = 20_000
"""Bounds the time for which one request's messages and parts can block a worker."""
MAX_MEDIA_PARTS = 1000
_MEDIA_PLACEHOLDER = bytes(MEDIA_PART_BYTES)
_NULL_SIZE = len(b"null")
_BILLING_HEADER = re.compile(r"x-anthropic-billing-header:(?:(?: ?\w+=[^;\s]*;)+|.*)\r?\n?")
_MAX_BILLING_HEADER_LENGTH = 1024

_SCHEMA_FIELDS = ("response_format", "text", "output_format", "output_config")
"""Some templates, such as gpt-oss's, show the schema of a structured answer to the model."""

_TokenId = Annotated[int, msgspec.Meta(ge=0, lt=256**BYTES_PER_TOKEN)]
_Bounded = msgspec.Meta(max_length=MAX_ITEMS)


def remove_billing_header(system_text: str) -> str:
    """Claude Code starts its system prompt with this header, which differs between turns.

    A gateway may join the blocks of that prompt, even without a separator.
    """
    match = _BILLING_HEADER.match(system_text, 0, _MAX_BILLING_HEADER_LENGTH)
    return system_text[match.end() :] if match else system_text


class _Source(msgspec.Struct, gc=False):
    """Of a document or an image in the Messages API."""

    type: str | None = None
    data: Raw = Raw()
    content: "str | Annotated[list[_Part], _Bounded] | None" = None


class _Part(msgspec.Struct, gc=False):
    """A message, an input item or a content part of any of the APIs."""

    role: str | None = None
    content: "str | Annotated[list[_Part], _Bounded] | _Part | None" = None
    text: str | None = None
    thinking: str | None = None
    output: "str | Annotated[list[_Part], _Bounded] | _Part | None" = None
    summary: "Annotated[list[_Part], _Bounded] | None" = None
    tool_calls: Raw = Raw()
    arguments: Raw = Raw()
    input: Raw = Raw()
    source: _Source | str | None = None
    reasoning_content: Raw = Raw()
    reasoning: Raw = Raw()
    name: Raw = Raw()
    title: Raw = Raw()
    context: Raw = Raw()
    refusal: Raw = Raw()
    function_call: Raw = Raw()
    tools: Raw = Raw()
    code: Raw = Raw()
    action: Raw = Raw()


_Parts = Annotated[list[_Part], _Bounded]
_NO_SOURCE = _Source()
_NO_CONTENTS = (None,) * 5
_get_calls = attrgetter("tool_calls", "arguments", "input", "function_call", "code", "action")
_get_annotations = attrgetter("name", "title", "context", "refusal", "tools")
_get_rendered_fields = attrgetter(
    *(name for name in _Part.__struct_fields__ if name not in ("role", "content"))
)


def _list_present_values(values: Iterable[Raw]) -> list[bytes | Raw]:
    return [value for value in values if len(value) > _NULL_SIZE]


class _ContentEncoder:
    """Counts the parts of one request, since each costs time and a media part expands."""

    __slots__ = ("_media_count", "_part_count", "_pieces")

    def __init__(self) -> None:
        self._part_count = self._media_count = 0
        self._pieces: list[bytes | Raw] = []
        """Joined once per segment. A join at each level of nesting would copy the text that many times."""

    def encode_message(self, message: _Part) -> bytes:
        self._add_part(message)
        segment = b"".join(self._pieces)
        self._pieces.clear()
        return segment

    def _add_content(self, content: str | list[_Part] | _Part) -> None:
        if isinstance(content, str):
            self._pieces.append(content.encode())
            return
        parts = content if isinstance(content, list) else [content]
        self._part_count += len(parts)
        if self._part_count > MAX_ITEMS:
            raise ValueError(f"it has over {MAX_ITEMS} content parts")
        for part in parts:
            self._add_part(part)

    def _add_part(self, part: _Part) -> None:
        # The two names of the reasoning are alternatives, and some clients send both.
        reasoning = max(part.reasoning_content, part.reasoning, key=len)
        self._pieces += _list_present_values((*_get_annotations(part), reasoning))
        if part.text:
            self._pieces.append(part.text.encode())
        source = part.source if isinstance(part.source, _Source) else _NO_SOURCE
        contents = part.thinking, part.summary, part.content, part.output, source.content
        for content in contents:
            if content:
                self._add_content(content)
        texts = (*_get_calls(part), source.data) if source.type == "text" else _get_calls(part)
        self._pieces += _list_present_values(texts)
        if part.text is not None or part.role is not None or contents != _NO_CONTENTS or any(texts):
            return
        self._media_count += 1
        if self._media_count > MAX_MEDIA_PARTS:
            raise ValueError(f"it has over {MAX_MEDIA_PARTS} content parts that are not text")
        self._pieces.append(_MEDIA_PLACEHOLDER)


if TYPE_CHECKING:
    _ResumabilityFields = msgspec.Struct
else:
    _ResumabilityFields = msgspec.defstruct(
        "_ResumabilityFields", [(name, Any, None) for name in sorted(READ_FIELDS)], gc=False, kw_only=True
    )


class Body(_ResumabilityFields, gc=False):
    endpoint: ClassVar[Endpoint]
    prompt_field: ClassVar[str]
    token_limit_fields: ClassVar[tuple[str, ...]]
    """A later one overrides an earlier one."""
    stateful_fields: ClassVar[tuple[str, ...]] = ()
    """These need state on one replica, which any reclaim would lose."""

    model: str
    stream: bool | None = None
    user: str | None = None
    safety_identifier: str | None = None
    service_tier: str | None = None
    prompt_cache_key: str | None = None
    cache_salt: str | None = None
    tools: Raw = Raw()
    functions: Raw = Raw()
    documents: Raw = Raw()
    chat_template: Raw = Raw()
    chat_template_kwargs: Raw = Raw()

    def get_user(self) -> str:
        return self.safety_identifier or self.user or ""

    def count_choices(self) -> int:
        return 1

    def can_continue(self) -> bool:
        """Return whether the prompt and the output so far determine the rest of the answer's events."""
        return allows_continuation(self.endpoint, self.__getattribute__)

    def has_structured_output(self) -> bool:
        get_field = self.__getattribute__
        return has_output_schema(self.endpoint, get_field) or any(map(get_field, GRAMMAR_FIELDS))

    def may_be_sealed(self, withhold: Collection[WithheldOutput]) -> bool:
        """Return whether the client may get a part of an output that no engine can continue."""
        return ("tool_calls" not in withhold and len(self.tools) > _NULL_SIZE) or (
            "structured_output" not in withhold and self.has_structured_output()
        )

    def get_segments(self) -> tuple[list[bytes], int]:
        """Return the segments, and their number up to and including the first user message.

        Raise ValueError or TypeError if the prompt is too complex or malformed.
        """
        raise NotImplementedError

    def _get_conversation_segments(
        self, system: str | list[_Part] | None, messages: list[_Part]
    ) -> tuple[list[bytes], int]:
        segments = [self.cache_salt.encode()] if self.cache_salt else []
        if definitions := _list_present_values((self.tools, self.functions, self.documents)):
            segments.append(b"".join(definitions))
        encoder = _ContentEncoder()
        if system:
            segments.append(encoder.encode_message(_Part(content=system)))
        opening_count = 0
        for message in messages:
            content = message.content
            if isinstance(content, str) and not any(_get_rendered_fields(message)):
                segments.append(content.encode())
            else:
                segments.append(encoder.encode_message(message))
            if not opening_count and message.role == "user":
                opening_count = len(segments)
        opening_count = opening_count or len(segments)
        if options := self._encode_template_options():
            segments.append(options)
        return segments, opening_count

    def _encode_template_options(self) -> bytes:
        """They may change between the turns of one conversation, so they follow its opening."""
        options = _list_present_values((self.chat_template, self.chat_template_kwargs))
        options += [msgspec.json.encode(value) for name in _SCHEMA_FIELDS if (value := getattr(self, name))]
        return b"".join(options)


class _CompletionBody(Body, gc=False):
    token_limit_fields = ("max_tokens", "max_completion_tokens", "n_predict")

    max_tokens: int | None = None
    max_completion_tokens: int | None = None
    n_predict: int | None = None
    """llama.cpp's name for the token limit."""
    n: int | None = None
    n_cmpl: int | None = None
    """llama.cpp's name for n."""
    best_of: int | None = None
    logprobs: bool | int | None = None
    echo: bool | None = None
    use_beam_search: bool | None = None

    def count_choices(self) -> int:
        if self.n is not None and self.n < 1:
            return self.n
        return max(self.n or 1, self.best_of or 1, self.n_cmpl or 1)


class ChatBody(_CompletionBody, gc=False):
    endpoint = "chat"
    prompt_field = "messages"

    messages: _Parts | None = None

    def get_segments(self) -> tuple[list[bytes], int]:
        return self._get_conversation_segments(None, self.messages or [])


class TextBody(_CompletionBody, gc=False):
    endpoint = "completions"
    prompt_field = "prompt"

    prompt: str | list[str | _TokenId | list[_TokenId]] | None = None
    suffix: str | None = None

    def count_choices(self) -> int:
        prompt = self.prompt
        is_batch = isinstance(prompt, list) and prompt and not isinstance(prompt[0], int)
        return super().count_choices() * (len(prompt or ()) if is_batch else 1)

    def get_segments(self) -> tuple[list[bytes], int]:
        prompt: Any = self.prompt
        prompts = [prompt] if isinstance(prompt, str) or isinstance(prompt[0], int) else prompt
        text = b"".join(
            [each.encode() if isinstance(each, str) else array.array("I", each).tobytes() for each in prompts]
        )
        if self.suffix:
            text += self.suffix.encode()
        return [self.cache_salt.encode(), text] if self.cache_salt else [text], 0


def _has_prefill(prompt: str | list[_Part] | None) -> bool:
    """Of the items without a role, only reasoning has a summary."""
    return isinstance(prompt, list) and (prompt[-1].role == "assistant" or prompt[-1].summary is not None)


class ResponsesBody(Body, gc=False):
    endpoint = "responses"
    prompt_field = "input"
    token_limit_fields = ("max_output_tokens", "max_tokens", "n_predict")
    stateful_fields = ("previous_response_id", "conversation", "background")

    input: str | _Parts | None = None
    instructions: str | None = None
    max_output_tokens: int | None = None
    max_tokens: int | None = None
    n_predict: int | None = None
    previous_response_id: Any = None
    conversation: Any = None
    background: Any = None
    stop: Any = None

    def can_continue(self) -> bool:
        """With `stop`, only some of the engines that continue this API can."""
        return super().can_continue() and not (_has_prefill(self.input) or self.stop)

    def get_segments(self) -> tuple[list[bytes], int]:
        items = [_Part("user", self.input)] if isinstance(self.input, str) else self.input
        return self._get_conversation_segments(self.instructions, items or [])


class _Metadata(msgspec.Struct, gc=False):
    user_id: str | None = None


class MessagesBody(Body, gc=False):
    endpoint = "messages"
    prompt_field = "messages"
    token_limit_fields = ("max_tokens",)

    messages: _Parts | None = None
    system: str | _Parts | None = None
    max_tokens: int | None = None
    metadata: _Metadata | None = None

    def get_user(self) -> str:
        return (self.metadata and self.metadata.user_id) or ""

    def get_segments(self) -> tuple[list[bytes], int]:
        system = [_Part(text=self.system)] if isinstance(self.system, str) and self.system else self.system
        if isinstance(system, list) and system and (text := system[0].text):
            system = [msgspec.structs.replace(system[0], text=remove_billing_header(text)), *system[1:]]
        return self._get_conversation_segments(system, self.messages or [])
