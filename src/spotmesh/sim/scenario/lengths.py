"""The population of prompt and answer lengths from which requests are drawn."""

import math
import random
from dataclasses import dataclass
from pathlib import Path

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
    output_scale = (traffic.mean_output_tokens or lengths.mean_output_tokens) / lengths.mean_output_tokens
    return Lengths(
        [max(1, scale_count(count, prompt_scale)) for count in lengths.prompt_tokens],
        [max(1, round(count * output_scale)) for count in lengths.output_tokens],
    )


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
