"""What an engine's sampler remembers of the tokens that it generated, and how a continuation restores it.

A continuation's prefix is part of its prompt. Thinking budgets, vLLM's repetition_penalty and all of
llama.cpp's penalties count the prompt too, so they need nothing.
"""

import zlib
from collections import Counter

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.traits import EngineTraits

MAX_BIASED_TOKENS = 1024
"""vLLM's GPU sampler raises on a longer logit_bias, after the request has been validated."""
PENALTY_FIELDS = ("frequency_penalty", "presence_penalty")
_STATEFUL_FIELDS = ("bad_words", "repetition_detection", "mirostat")


def has_fixed_sample(fields: JsonObject) -> bool:
    return fields.get("temperature") == 0 or fields.get("seed") not in (None, -1)


def get_output_penalty(fields: JsonObject, traits: EngineTraits, name: str) -> object:
    """Return the penalty with this name if it counts only generated tokens, or else 0."""
    if traits.has_timings:
        return 0
    return traits.default_penalties.get(name, 0) if fields.get(name) is None else fields[name]


def pin_repetition_penalty(fields: JsonObject, traits: EngineTraits) -> None:
    """Override a default that is too small for the probe, and that a continuation would reset (SGLang)."""
    if (
        traits.penalizes_only_output
        and not traits.has_repetition_penalty
        and fields.get("repetition_penalty") is None
    ):
        fields["repetition_penalty"] = 1


def loses_sampler_state(fields: JsonObject, traits: EngineTraits, *, is_completion: bool = False) -> bool:
    """Return whether every continuation would sample from another distribution than the uncut answer.

    No logit_bias can restore presence_penalty: a token of the prefix would be penalized twice once it recurs.
    """
    if any(map(fields.get, _STATEFUL_FIELDS)) or get_output_penalty(fields, traits, "presence_penalty"):
        return True
    repetition = fields.get("repetition_penalty")
    # SGLang does not apply the model's defaults to /v1/completions.
    has_default = traits.has_repetition_penalty and not (is_completion and traits.penalizes_only_output)
    has_repetition_penalty = has_default if repetition is None else repetition != 1
    if has_repetition_penalty and traits.penalizes_only_output:
        return True
    penalty = get_output_penalty(fields, traits, "frequency_penalty")
    # repetition_penalty would scale the bias, which vLLM adds first.
    has_exact_bias = traits.has_tokenizer and not has_repetition_penalty
    return bool(penalty) and not (has_exact_bias and isinstance(penalty, int | float))


def add_frequency_bias(fields: JsonObject, penalty: float, token_ids: list[int]) -> JsonObject:
    """Return fields with the frequency_penalty of token_ids in logit_bias."""
    biases = dict(fields.get("logit_bias") or {})
    for token_id, count in Counter(token_ids).items():
        biases[str(token_id)] = float(biases.get(str(token_id), 0)) - penalty * count
    if len(biases) > MAX_BIASED_TOKENS:
        raise NotResumableError("logit_bias cannot hold the frequency_penalty of the prefix")
    return fields | {"logit_bias": biases}


def replace_seed(fields: JsonObject, traits: EngineTraits, token_count: int) -> JsonObject:
    """Return fields for a continuation after token_count tokens.

    With the same seed, it would repeat the random draws of the answer's start. llama.cpp may have a default.
    """
    seed = fields.get("seed")
    has_seed = seed not in (None, -1) or (traits.has_timings and not traits.has_random_seed)
    if fields.get("temperature") == 0 or not has_seed:
        return fields
    return fields | {"seed": zlib.crc32(f"{seed}/{token_count}".encode()) >> 1}
