"""The population of prompt and answer lengths from which requests are drawn."""

import csv
import io
import math
import random
import re
from dataclasses import dataclass
from pathlib import Path

from spotmesh.config.base import ConfigError
from spotmesh.config.document import read_text
from spotmesh.sim.scenario.scaling import scale_count
from spotmesh.sim.scenario.schema import Scenario

COLUMNS = ("ContextTokens", "GeneratedTokens")
MAX_TOKEN_COUNT = 10_000_000
# Data frames write 374 as 374.0. Three zeros are rejected, because 1.000 may mean one thousand.
_TOKEN_COUNT = re.compile(r"([0-9]{1,8})(\.00?)?")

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
    """Return prompts scaled by stream_scale, and answers scaled to mean_output_tokens."""
    traffic = scenario.traffic
    lengths = _generate_fitted_lengths() if traffic.lengths is None else _read_lengths(Path(traffic.lengths))
    output_scale = (traffic.mean_output_tokens or lengths.mean_output_tokens) / lengths.mean_output_tokens
    return Lengths(
        [max(1, scale_count(count, scenario.stream_scale)) for count in lengths.prompt_tokens],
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


def _read_lengths(path: Path) -> Lengths:
    text = read_text(path)
    delimiter = max(",;\t", key=text.lstrip().partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, strict=True)
    columns: tuple[list[int], list[int]] = ([], [])
    try:
        rows = (row for row in reader if any(field.strip() for field in row))
        header = [name.strip().lower() for name in next(rows, [])]
        for name in COLUMNS:
            if header.count(name.lower()) != 1:
                raise ValueError(f"expected a header with exactly one column named {name}")
        for row in rows:
            if len(row) != len(header):
                raise ValueError(f"the row has {len(row)} fields and the header has {len(header)}")
            fields = {name: field.strip() for name, field in zip(header, row, strict=True)}
            if not any(map(str.isdigit, fields.get("timestamp", "0"))):
                raise ValueError(f"TIMESTAMP is {fields['timestamp'][:40]!r}, so the row is not a request")
            for column, name in zip(columns, COLUMNS, strict=True):
                column.append(_parse_token_count(name, fields[name.lower()]))
    except (ValueError, csv.Error) as error:
        raise ConfigError(f"{path}, line {max(1, reader.line_num)}: {error}") from None
    if not columns[0]:
        raise ConfigError(f"{path}: the file has no data rows")
    return Lengths(*columns)


def _parse_token_count(column_name: str, text: str) -> int:
    match = _TOKEN_COUNT.fullmatch(text)
    if match is None or int(match[1]) > MAX_TOKEN_COUNT:
        raise ValueError(f"{column_name} is {text[:40]!r}; expected an integer from 0 to {MAX_TOKEN_COUNT}")
    return max(1, int(match[1]))
