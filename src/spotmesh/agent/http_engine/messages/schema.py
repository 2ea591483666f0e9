"""The fields of a Messages request that could change its answer. All others are ignored.

A field without an equivalent in a chat has a type that admits only the values that change nothing.
"""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from spotmesh.agent.answer.deltas import JsonObject


class Tool(Struct):
    name: str
    input_schema: JsonObject | None = None
    description: str | None = None
    strict: bool | None = None
    input_examples: list[JsonObject] | None = None
    allowed_callers: list[str] | None = None


class Text(Struct, tag="text"):
    text: str


class EncodedSource(Struct, tag="base64"):
    data: str
    media_type: str = "image/jpeg"


class UrlSource(Struct, tag="url"):
    url: str


class Transformations(Struct):
    oversized_image: Literal["downsize"] | None = None


class Image(Struct, tag="image"):
    source: EncodedSource | UrlSource
    transformations: Transformations | None = None


class TextSource(Struct, tag="text"):
    data: str


class ContentSource(Struct, tag="content"):
    content: str | list[Text | Image]


class Citations(Struct):
    enabled: bool | None = None


class Document(Struct, tag="document"):
    source: TextSource | ContentSource | EncodedSource | UrlSource
    title: str | None = None
    context: str | None = None
    citations: Citations | None = None


class SearchResult(Struct, tag="search_result"):
    content: list[Text]
    title: str = ""
    source: str = ""
    citations: Citations | None = None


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
    is_error: bool | None = None
    status: Literal["completed", "failed"] | None = None


class ToolDefinition(Struct, tag="tool_definition"):
    definition: Tool


class ToolAddition(Struct, tag="tool_addition"):
    tool: ToolDefinition | ToolReference


class ToolRemoval(Struct, tag="tool_removal"):
    tool: ToolReference


InputBlock = Content | ToolResult | ToolAddition | ToolRemoval
OutputBlock = Content | Thinking | RedactedThinking | ToolUse
Block = InputBlock | OutputBlock


class TurnConfig(Struct):
    effort: str | None = None


class UserMessage(Struct, tag_field="role", tag="user"):
    content: str | list[InputBlock]


class AssistantMessage(Struct, tag_field="role", tag="assistant"):
    content: str | list[OutputBlock]


class SystemMessage(Struct, tag_field="role", tag="system"):
    content: str | list[InputBlock] = ""
    clear_at: Literal["next_user_message", "never"] | None = None
    output_config: TurnConfig | None = None


Message = UserMessage | AssistantMessage | SystemMessage


class ToolChoice(Struct):
    type: Literal["auto", "any", "tool", "none"]
    name: str = ""
    disable_parallel_tool_use: bool | None = None


class ThinkingConfig(Struct):
    type: Literal["enabled", "adaptive", "between_tools", "disabled"]
    budget_tokens: int | None = None


class OutputFormat(Struct):
    schema: JsonObject


class OutputConfig(TurnConfig):
    format: OutputFormat | None = None
    task_budget: None = None


class KeptTurns(Struct):
    type: Literal["thinking_turns", "all"]
    value: Annotated[int, Meta(ge=1)] = 1


class ClearThinking(Struct):
    type: Literal["clear_thinking_20251015"]
    keep: KeptTurns | Literal["all"] | None = None


class ContextManagement(Struct):
    edits: list[ClearThinking] = []


class Resumption(Struct):
    type: Literal["disabled"]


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
    context_management: ContextManagement | None = None
    chat_template_kwargs: JsonObject | None = None
    cache_salt: Any = None
    inference_geo: Literal["global"] | None = None
    mcp_servers: Annotated[list[Any], Meta(max_length=0)] | None = None
    resumption: Resumption | None = None
    compaction: None = None
    container: None = None
    thread: None = None
