"""The state and the deadline of one generation (journal/decisions/progress-states.md)."""

import enum
import math
from dataclasses import dataclass

SAMPLE_INTERVAL_S = 0.125
DURATION_TOLERANCE = 2.0
"""A prefill, or the interval between two signs of work, may take this many times as long as predicted."""
MIN_EVIDENCE_INTERVAL_S = 0.6
MAX_MISSED_TOKENS = 12
"""Fewer say more about the phase of the engine's steps than about a generation."""


class State(enum.Enum):
    PREFILLING = enum.auto()
    """It has no token yet, and the engine may be reading its prompt."""
    QUEUED = enum.auto()
    """Its deadline has passed without a token. It may move to another replica, but never fails."""
    DECODING = enum.auto()
    """Only this state has a speed."""
    WITHHELD = enum.auto()
    """The engine keeps its output back, or has lost the request. It says nothing about the engine."""
    ANSWERED = enum.auto()
    """The engine has sent its whole reply or its rejection, so it no longer reads the prompt."""


PROMPT_STATES = (State.PREFILLING, State.QUEUED)


def get_evidence_timeout_s(interval_s: float) -> float:
    """Return how long a sign of work counts, if it came interval_s after the previous one."""
    return DURATION_TOLERANCE * max(interval_s, MIN_EVIDENCE_INTERVAL_S)


@dataclass(slots=True, eq=False)
class Progress:
    """Its owner sets token_count, event_token_count and may_be_silent."""

    prompt_token_count: int
    cold_prefill_s: float
    """The limit for the whole prompt, without a cache hit."""
    queue_s: float
    """The predicted time for the uncached parts of this prompt and those before it."""
    started_at: float
    evidence_at: float
    """Its start, last token or last comment."""
    predicted_at: float
    """The time of its next token, by the engine's rates."""
    deadline: float
    """By this time, a working engine has sent a token or a comment. Comments extend it past predicted_at."""
    state: State = State.PREFILLING
    may_be_silent: bool = False
    """The engine may keep the answer to itself for any time, as some do with a tool call."""
    token_limit: float = math.inf
    """Of a whole reply."""
    has_comment: bool = False
    """Since its last token."""
    token_count: int = 0
    event_token_count: int = 0
    """Of its last event. The next may take as long to fill."""
    sampled_token_count: int = 0
    missed_token_count: int = 0
    """How far the fastest generation has advanced since predicted_at."""

    def is_extended(self, now: float) -> bool:
        return self.has_comment and now <= self.deadline

    def record_tokens(self, tokens_per_s: float, now: float) -> None:
        event_s = (self.event_token_count - 1) / tokens_per_s
        self.state, self.evidence_at = State.DECODING, now
        self.has_comment, self.missed_token_count = False, 0
        self.deadline = self.predicted_at = now + (event_s if event_s > SAMPLE_INTERVAL_S else 0.0)

    def record_comment(self, now: float) -> None:
        self.deadline = max(self.deadline, now + get_evidence_timeout_s(now - self.evidence_at))
        self.evidence_at, self.has_comment = now, True
        if self.state is State.QUEUED:
            self.state = State.PREFILLING

    def revoke_comments(self) -> None:
        self.deadline, self.has_comment = self.predicted_at, False

    def record_silence(self, other_token_count: int, is_being_read: bool, now: float) -> None:
        """It had no token in a sample in which the fastest generation had other_token_count."""
        if now > self.predicted_at:
            self.missed_token_count += other_token_count
        if self.missed_token_count > MAX_MISSED_TOKENS:
            self.state = State.WITHHELD
        elif self.state in PROMPT_STATES:
            self.state = State.PREFILLING if is_being_read or now <= self.deadline else State.QUEUED
