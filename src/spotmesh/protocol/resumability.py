"""The fields of a request that decide whether its stream can continue on another replica.

Routers and agents share these rules. A field that is not named here is taken not to constrain the output.
"""

from collections.abc import Callable
from typing import Any

from spotmesh.protocol.load import Endpoint

MAX_STOP_LENGTH = 1024
"""Of all stop strings together. Every token that might begin one is compared with all their prefixes."""

GRAMMAR_FIELDS = (
    *("structured_outputs", "structural_tag", "guided_json", "guided_regex", "guided_choice"),
    *("guided_grammar", "grammar", "json_schema", "regex", "ebnf"),
)
"""A continuation would start these grammars again."""
_POSITION_FIELDS = ("n_indent", "t_max_predict_ms", "stop_regex", "truncate_prompt_tokens")
"""Their effect depends on where the prompt ends."""
OPAQUE_FIELDS = (
    *("echo", "use_beam_search", "return_token_ids", "return_hidden_states", "n_probs", "audio"),
    *("return_meta_info", "return_prompt_token_ids", *_POSITION_FIELDS),
)
CHOICE_COUNT_FIELDS = ("n", "best_of", "n_cmpl")
_LOGPROBS_FIELDS = ("logprobs", "prompt_logprobs")
_RESPONSES_OBSTACLES = (*GRAMMAR_FIELDS, *_POSITION_FIELDS, "top_logprobs", "n_predict", "max_tokens")
READ_FIELDS = frozenset(
    {*OPAQUE_FIELDS, *CHOICE_COUNT_FIELDS, *_LOGPROBS_FIELDS, *_RESPONSES_OBSTACLES}
    | {"stop", "stop_sequences", "include_reasoning"}
    | {"response_format", "output_format", "output_config", "text"}
)
"""The names with which this module calls a GetField."""

GetField = Callable[[str], Any]
"""Returns None for an absent field."""


def get_stop_strings(endpoint: Endpoint, get_field: GetField) -> tuple[str, ...]:
    stop = get_field("stop_sequences" if endpoint == "messages" else "stop")
    return tuple(
        text for text in (stop if isinstance(stop, list) else [stop]) if text and isinstance(text, str)
    )


def has_output_schema(endpoint: Endpoint, get_field: GetField) -> bool:
    if endpoint == "messages":
        return bool(get_field("output_format") or _get_format(get_field("output_config")))
    value = _get_format(get_field("text")) if endpoint == "responses" else get_field("response_format")
    return isinstance(value, dict) and value.get("type") != "text"


def allows_continuation(endpoint: Endpoint, get_field: GetField) -> bool:
    """Return False if the fields rule out a continuation on every engine."""
    if sum(map(len, get_stop_strings(endpoint, get_field))) > MAX_STOP_LENGTH:
        return False
    if endpoint == "messages":
        # The agent sends it as a chat, without any of the fields below.
        return True
    if endpoint == "responses":
        return not (
            any(map(get_field, _RESPONSES_OBSTACLES))
            or has_output_schema(endpoint, get_field)
            # The server may drop a continuation that it takes for hidden reasoning.
            or get_field("include_reasoning") is False
        )
    return not (
        any(map(get_field, OPAQUE_FIELDS))
        or any(count not in (None, 1) for count in map(get_field, CHOICE_COUNT_FIELDS))
        # 0 asks for the sampled token's log probability.
        or any(value is not None and value is not False for value in map(get_field, _LOGPROBS_FIELDS))
    )


def _get_format(config: object) -> object:
    return config.get("format") if isinstance(config, dict) else None
