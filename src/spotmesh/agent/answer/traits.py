"""What an engine can continue. It depends on the server, its version and the chat template."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class EngineTraits:
    server_name: str = ""
    """Its `owned_by` in /v1/models, if that is one of REVIEWED_SERVERS."""
    allowed_fields: frozenset[str] = frozenset()
    """engine.allowed_fields."""
    serves_chats: bool = True
    """A base model has no chat template."""
    continues_messages: bool = False
    """It continues the content of a trailing assistant message under continue_final_message."""
    continues_by_default: bool = False
    """It does so without that flag too."""
    echoes_prefix: bool = False
    """Its stream repeats the continued message first."""
    keeps_trailing_whitespace: bool = False
    """It neither trims nor rejects whitespace at the end of the continued content."""
    continues_reasoning: bool = False
    """It continues the reasoning of a trailing assistant message that has no content."""
    keeps_reasoning: bool = False
    """The model sees that message's reasoning when it continues the content."""
    continues_schemas: bool = False
    """The grammar of response_format starts after the continued content, not at its beginning."""
    continues_token_ids: bool = False
    """It reports token IDs, and accepts them in place of the rendered messages."""
    reports_token_ids: bool = False
    """A chat's choices have them under return_token_ids."""
    reports_raw_responses: bool = False
    """Under enable_response_messages, a response has its output's tokens, or its Harmony messages."""
    has_abort_endpoints: bool = False
    """Its API can abort an answer and go on serving (vLLM's development mode)."""
    delays_text_for_stop: bool = False
    """With `stop`, its text lags its tokens by a number of characters, so events end inside tokens."""
    includes_stop_text: bool = False
    """Under include_stop_str_in_output it has no such lag, and reports the token that ended the answer."""
    drops_text_at_limit: bool = False
    """At the token limit, its stream omits text that could begin a stop string. Its whole reply does not."""
    lacks_running_counts: bool = False
    """Its events do not say how many tokens they hold."""
    has_tokenizer: bool = False
    """It serves /tokenize and /detokenize."""
    hides_truncation: bool = False
    """On /v1/responses, it reports `completed` for an answer that the token limit has ended."""
    has_timings: bool = False
    """It ignores continuous_usage_stats, but can put counts and prefill progress in events (llama.cpp)."""
    default_penalties: dict[str, float] = field(default_factory=dict)
    """The non-zero penalties of a request that sets none, as far as /v1/responses reports them."""
    has_repetition_penalty: bool = False
    """It may apply a repetition_penalty to a request that sets none. On vLLM, that scales logit_bias."""
    penalizes_only_output: bool = False
    """Its repetition_penalty does not count the prompt (SGLang)."""
    has_random_seed: bool = False
    """It draws a seed for a request without one, and repeats its sample if given that seed (llama.cpp)."""
    has_raw_reasoning: bool = False
    """It returns reasoning as content, unless the request sets reasoning_format (llama.cpp)."""
    unparsed_reasoning_tags: tuple[str, str] | None = None
    """It leaves reasoning in the content between these, and puts an empty block before continued content."""
    may_strip_whitespace: bool = False
    """No probe has shown that its parsers keep a newline or a space that begins the output."""
    may_parse_leading_text: bool = False
    """No probe has shown that its tool parser leaves output that begins with a bracket as text."""
    has_two_tool_parsers: bool = False
    """It parses the calls of a whole reply with other code than those of a stream (vLLM, SGLang)."""
    relabels_whole_replies: bool = False
    """A whole reply has as reasoning what its stream has as content, or the reverse."""
    reasons_by_default: bool = False
    """Its answer to a plain question begins with reasoning."""
    reasons_on_request: bool = False
    """It does so if chat_template_kwargs enables thinking."""
    accepts_template_options: bool = True
    """Mistral's tokenizers refuse chat_template_kwargs."""
    accepts_thinking_budget: bool = True
    """vLLM refuses one unless it has a reasoning parser."""
    ignores_prefill: bool = False
    """It answers a trailing assistant message with a new one, even under continue_final_message."""
    is_hosted: bool = False
    """It is an overflow endpoint, where a request acts on the operator's account."""

    def ends_in_unparsed_reasoning(self, content: str) -> bool:
        tags = self.unparsed_reasoning_tags
        return tags is not None and content.lstrip().startswith(tags[0]) and tags[1] not in content

    @property
    def thinking_budget_field(self) -> str:
        return "thinking_budget_tokens" if self.has_timings else "thinking_token_budget"
