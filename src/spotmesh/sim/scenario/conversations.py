"""A trace of conversations: when each turn was sent, and which parts of its prompt repeat earlier ones."""

import functools
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from spotmesh.config.base import ConfigError
from spotmesh.config.document import read_text
from spotmesh.sim.scenario.tables import parse_table, parse_token_count

COLUMNS = ("time_s", "prompt_tokens", "output_tokens", "key_tokens", "segments")
MAX_REUSE_AGE_S = 3600
"""Older reuse counts as this old, which bounds the length of miss_shares."""


class Segment(NamedTuple):
    """The first token_count tokens of the text that segment_id names."""

    segment_id: str
    token_count: int

    @property
    def is_shared(self) -> bool:
        return self.segment_id.startswith("s")


class Turn(NamedTuple):
    time_s: float
    prompt_tokens: int
    output_tokens: int
    key_tokens: int
    segments: tuple[Segment, ...]


@dataclass(frozen=True)
class ConversationTrace:
    turns: list[Turn]

    @property
    def period_s(self) -> float:
        """The trace wraps one mean interval after its last turn."""
        return (self.turns[-1].time_s - self.turns[0].time_s) * len(self.turns) / (len(self.turns) - 1)

    @property
    def requests_per_user_s(self) -> float:
        return len(self.turns) / self.period_s

    @functools.cached_property
    def miss_shares(self) -> list[float]:
        """The share of prompt tokens that an infinite cache misses, by the seconds since a user began.

        Other users have already sent the shared segments. The last entry holds from then on.
        """
        hits_by_age = [0] * (MAX_REUSE_AGE_S + 1)
        # By segment: (token_count, time_s) of each use that no later one covers, the shortest last.
        uses: defaultdict[str, list[tuple[int, float]]] = defaultdict(list)
        for turn in self.turns:
            for segment in turn.segments:
                if segment.is_shared:
                    hits_by_age[0] += segment.token_count
                    continue
                earlier_uses, covered_count = uses[segment.segment_id], 0
                while earlier_uses and covered_count < segment.token_count:
                    token_count, time_s = earlier_uses[-1]
                    if token_count <= segment.token_count:
                        earlier_uses.pop()
                    hit_count = min(token_count, segment.token_count) - covered_count
                    hits_by_age[min(max(1, math.ceil(turn.time_s - time_s)), MAX_REUSE_AGE_S)] += hit_count
                    covered_count += hit_count
                earlier_uses.append((segment.token_count, turn.time_s))
        total_count = sum(turn.prompt_tokens for turn in self.turns)
        return [1 - hit_count / total_count for hit_count in itertools.accumulate(hits_by_age)]


def load_conversations(path: str) -> ConversationTrace:
    return _parse_trace(Path(path), read_text(Path(path)))


@functools.lru_cache(maxsize=1)
def _parse_trace(path: Path, text: str) -> ConversationTrace:
    turns = sorted(parse_table(path, text, COLUMNS, _parse_turn), key=lambda turn: turn.time_s)
    if turns[-1].time_s - turns[0].time_s < len(turns) * 1e-3:
        raise ConfigError(f"{path}: expected at least two rows, on average 1 ms or more apart in time_s")
    return ConversationTrace(turns)


def _parse_turn(fields: dict[str, str]) -> Turn:
    try:
        time_s = float(fields["time_s"])
    except ValueError:
        time_s = math.nan
    if not 0 <= time_s <= 1e10:
        raise ValueError(f"time_s is {fields['time_s'][:40]!r}; expected seconds from 0 to 1e10")
    prompt_tokens, output_tokens, key_tokens = (
        parse_token_count(name, fields[name]) for name in COLUMNS[1:4]
    )
    segments = tuple(map(_parse_segment, fields["segments"].split()))
    if max(key_tokens, sum(segment.token_count for segment in segments)) > prompt_tokens:
        raise ValueError(f"key_tokens or the sum of segments exceeds prompt_tokens, which is {prompt_tokens}")
    return Turn(time_s, max(1, prompt_tokens), max(1, output_tokens), key_tokens, segments)


def _parse_segment(text: str) -> Segment:
    segment_id, separator, token_count = text.rpartition(":")
    if not separator or not segment_id.startswith(("s", "p")):
        raise ValueError(f"a segment is {text[:40]!r}; expected ID:TOKENS with an ID that starts with s or p")
    return Segment(segment_id, parse_token_count(f"segment {segment_id[:40]}", token_count))
