"""The population of prompt and answer lengths from which requests are drawn."""

import math
import random
import sys
from dataclasses import dataclass
from pathlib import Path

from spotmesh.config.base import ConfigError
from spotmesh.config.document import read_text
from spotmesh.sim.scenario.conversations import load_conversations
from spotmesh.sim.scenario.scaling import scale_count
from spotmesh.sim.scenario.schema import Scenario, TrafficSpec
from spotmesh.sim.scenario.tables import parse_table, parse_token_count

COLUMNS = ("ContextTokens", "GeneratedTokens")

# (mean of ln, standard deviation of ln, maximum) of the conversation trace in Azure's public LLM
# inference dataset (Patel et al., "Splitwise", ISCA 2024).
PROMPT_FIT = (6.714, 0.967, 14_050)
OUTPUT_FIT = (5.044, 0.909, 1_000)
FITTED_ROW_COUNT = 4096


@dataclass(frozen=True)
class Lengths:
    """Parallel lists of token counts, each at least 1. A request takes one index, drawn uniformly."""

    prompt_tokens: list[int]
    output_tokens: list[int]

    @property
    def mean_prompt_tokens(self) -> float:
        return sum(self.prompt_tokens) / len(self.prompt_tokens)

    @property
    def mean_output_tokens(self) -> float:
        return sum(self.output_tokens) / len(self.output_tokens)


def load_lengths(scenario: Scenario) -> Lengths:
    """Return prompts scaled by prompt_scale and stream_scale, and answers scaled to mean_output_tokens."""
    traffic = scenario.traffic
    lengths = _read_lengths(traffic)
    prompt_scale = traffic.prompt_scale * scenario.stream_scale
    mean_tokens = traffic.mean_output_tokens or lengths.mean_output_tokens
    output_scale = mean_tokens / lengths.mean_output_tokens
    if traffic.max_output_tokens is not None:
        output_scale = _compute_clipped_scale(lengths.output_tokens, mean_tokens, traffic.max_output_tokens)
    max_tokens = min(traffic.max_output_tokens or sys.maxsize, traffic.answer_limit or sys.maxsize)
    return Lengths(
        [max(1, scale_count(count, prompt_scale)) for count in lengths.prompt_tokens],
        [min(max(1, round(count * output_scale)), max_tokens) for count in lengths.output_tokens],
    )


def _compute_clipped_scale(token_counts: list[int], mean_tokens: float, max_tokens: int) -> float:
    """Return the factor after which token_counts, clipped at max_tokens, have a mean of mean_tokens."""
    if max_tokens < mean_tokens:
        raise ConfigError(
            f"traffic.max_output_tokens is {max_tokens}; expected at least the mean length, {mean_tokens:g}"
        )
    unclipped_total, expected_total = sum(token_counts), mean_tokens * len(token_counts)
    for count in sorted(token_counts, reverse=True):
        scale = expected_total / unclipped_total
        if count * scale <= max_tokens:
            break
        unclipped_total, expected_total = unclipped_total - count, expected_total - max_tokens
    return scale


def _generate_fitted_lengths() -> Lengths:
    from statistics import NormalDist  # Imported here to keep it out of replica processes.

    def compute_quantiles(mean: float, deviation: float, maximum: int) -> list[int]:
        distribution = NormalDist(mean, deviation)
        return [
            min(maximum, math.ceil(math.exp(distribution.inv_cdf((index + 0.5) / FITTED_ROW_COUNT))))
            for index in range(FITTED_ROW_COUNT)
        ]

    output_tokens = compute_quantiles(*OUTPUT_FIT)
    random.Random(0).shuffle(output_tokens)
    return Lengths(compute_quantiles(*PROMPT_FIT), output_tokens)


def _read_lengths(traffic: TrafficSpec) -> Lengths:
    if traffic.conversations is not None:
        turns = load_conversations(traffic.conversations).turns
        return Lengths([turn.prompt_tokens for turn in turns], [turn.output_tokens for turn in turns])
    if traffic.lengths is None:
        return _generate_fitted_lengths()
    path = Path(traffic.lengths)
    rows = parse_table(path, read_text(path), COLUMNS, _parse_row)
    return Lengths([row[0] for row in rows], [row[1] for row in rows])


def _parse_row(fields: dict[str, str]) -> list[int]:
    if not any(map(str.isdigit, fields.get("timestamp", "0"))):
        raise ValueError(f"TIMESTAMP is {fields['timestamp'][:40]!r}, so the row is not a request")
    return [max(1, parse_token_count(name, fields[name.lower()])) for name in COLUMNS]
