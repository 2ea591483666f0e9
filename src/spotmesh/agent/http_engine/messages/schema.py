"""The fields of a Messages request that have an equivalent in a chat. All others are ignored."""

from typing import Any, Literal

from msgspec import Struct

from spotmesh.agent.answer.deltas import JsonObject


class Tool(Struct):
    name: str
    input_schema: JsonObject | None = None
    description: str | None = None
    strict: bool | None = None


class Source(Struct):
    type: Literal["base64", "url", "text"]
    media_type: str = "image/jpeg"
    data: str = ""
    url: str = ""


class Text(Struct, tag="text"):
    text: str


class Image(Struct, tag="image"):
    source: Source


class Document(Struct, tag="document"):
    source: Source


class SearchResult(Struct, tag="search_result"):
    content: list[Text]
    title: str = ""
    source: str = ""


class ToolReference(Struct, tag="tool_reference"):
    name: str = ""
    tool_name: str = ""


Content = Text | Image | Document | SearchResult | ToolReference


class Thinking(Struct, tag="thinking"):
    thinking: str = ""


class RedactedThinking(Struct, tag="redacted_thinking"):
    """Only Anthropic can decrypt it."""


class ToolUse(Struct, tag="tool_use"):
    id: str
    name: str
    input: JsonObject = {}


class ToolResult(Struct, tag="tool_result"):
    tool_use_id: str
    content: str | list[Content] | None = None


class ToolDefinition(Struct, tag="tool_definition"):
    definition: Tool


class ToolAddition(Struct, tag="tool_addition"):
    tool: ToolDefinition | ToolReference


class ToolRemoval(Struct, tag="tool_removal"):
    tool: ToolReference


Block = Content | Thinking | RedactedThinking | ToolUse | ToolResult | ToolAddition | ToolRemoval


class Message(Struct):
    role: Literal["user", "assistant", "system"]
    content: str | list[Block]


class ToolChoice(Struct):
    type: Literal["auto", "any", "tool", "none"]
    name: str = ""
    disable_parallel_tool_use: bool | None = None


class ThinkingConfig(Struct):
    type: str
    budget_tokens: int | None = None


class OutputFormat(Struct):
    schema: JsonObject


class OutputConfig(Struct):
    format: OutputFormat | None = None
    effort: str | None = None


class MessagesRequest(Struct):
    model: str
    messages: list[Message]
    system: str | list[Text] | None = None
    max_tokens: int | None = None
    stream: bool | None = None
    stop_sequences: list[str] | None = None
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    tools: list[Tool] | None = None
    tool_choice: ToolChoice | None = None
    thinking: ThinkingConfig | None = None
    output_config: OutputConfig | None = None
    output_format: OutputFormat | None = None
    chat_template_kwargs: JsonObject | None = None
    cache_salt: Any = None
