"""Decides when a stream has lost too many replicas to be given another. No I/O.

A request may be what crashes or hangs its replicas. Then its attempts fail alike, while for the other streams
on those replicas the failures come at random.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

MAX_FAILURES = 3
MAX_FORGIVEN_STALLS = 3
MAX_REJECTIONS = 3
MAX_LOST_TOKENS = 2
"""A crash may lose the last tokens before it."""
UNACCEPTED_WEIGHT = 0.125
"""Replicas die together, so a stream may go to one whose death is not known yet. That counts for less."""


class EngineFailure(NamedTuple):
    """How far an attempt got."""

    duration_s: float
    had_token: bool
    has_progress: bool
    withheld_token_count: int
    is_distinctive: bool = False
    """Its point sets the request apart from those beside it. Any other point may recur once by chance."""

    @property
    def could_repeat(self) -> bool:
        """The next attempt does the work again during which this one failed."""
        return not self.has_progress or self.withheld_token_count > MAX_LOST_TOKENS

    def is_repeat_of(self, other: "EngineFailure") -> bool:
        if self.has_progress or not other.could_repeat:
            return False
        if other.has_progress or (self.withheld_token_count and other.withheld_token_count):
            counts = self.withheld_token_count, other.withheld_token_count
            return math.isclose(*counts, rel_tol=0.05, abs_tol=MAX_LOST_TOKENS)
        shorter_s, longer_s = sorted([self.duration_s, other.duration_s])
        return self.had_token == other.had_token and longer_s <= 2 * shorter_s + 1


@dataclass(slots=True)
class FailureHistory:
    weight: float = 0.0
    optional_move_count: int = 0
    """Moves off a slow replica. Those only save time, so they are not failures."""
    rejection_count: int = 0
    """An agent that had no room. It did no work, so this is not a failure."""
    slot_ids: set[str] = field(default_factory=set)
    """The replicas that the stream has left."""
    avoided_slot_ids: set[str] = field(default_factory=set)
    """The replicas that hold another suspect. A crash there would not show which one caused it."""
    is_ambiguous: bool = False
    """The current attempt fails together with that of another suspect."""
    target_stream_count: int = 0
    """The streams, of all workers, that the replica of the last resume already had."""
    queued_s: float = 0.0
    """The wait for a replica since the last one that accepted the stream."""
    engine_failure_count: int = 0
    _stalled_slot_ids: list[str] = field(default_factory=list)
    """The replicas that stalled after they had advanced the answer, and still count as failures."""
    _forgiven_count: int = 0
    _repeat_count: int = 0
    _engine_failure: EngineFailure | None = None
    _outage_index: int | None = None
    _outage_count: int = 0

    @property
    def is_exhausted(self) -> bool:
        return self.weight > MAX_FAILURES

    @property
    def is_last_outage_next(self) -> bool:
        return self._outage_count >= MAX_FAILURES - 1

    def add_failure(self, *, was_accepted: bool = True) -> None:
        self.weight += 1 if was_accepted else UNACCEPTED_WEIGHT

    def allows_move(self, *, is_optional: bool) -> bool:
        """Return whether the stream may leave a replica that still has it."""
        if is_optional:
            return self.weight + self.optional_move_count < MAX_FAILURES - 1
        return self.weight < MAX_FAILURES

    def add_move(self, *, is_optional: bool) -> None:
        if is_optional:
            self.optional_move_count += 1
        else:
            self.add_failure()

    def record_stall(self, slot_id: str) -> None:
        self._stalled_slot_ids.append(slot_id)

    def forgive_stalls(self, working_slot_ids: Iterable[str]) -> None:
        """A replica that has recovered was not lost. The request may still cause stalls, so few are free."""
        for slot_id in working_slot_ids if self._stalled_slot_ids else ():
            while slot_id in self._stalled_slot_ids and self._forgiven_count < MAX_FORGIVEN_STALLS:
                self._stalled_slot_ids.remove(slot_id)
                self._forgiven_count += 1
                self.weight -= 1

    def add_engine_failure(self, failure: EngineFailure) -> bool:
        """Return whether the request is to blame: engines failed alike on it, without advancing its answer.

        That takes one more attempt if several requests fit the description, or unless both failures were
        distinctive.
        """
        self.add_failure()
        self.engine_failure_count += 1
        previous, is_ambiguous = self._engine_failure, self.is_ambiguous
        self._engine_failure, self.is_ambiguous = failure, False
        is_repeat = previous is not None and failure.is_repeat_of(previous)
        self._repeat_count = self._repeat_count + 1 if is_repeat else 0
        is_conclusive = failure.is_distinctive and previous is not None and previous.is_distinctive
        return self._repeat_count >= (1 if is_conclusive and not is_ambiguous else 2)

    def is_cause_of_outage(self, outage_index: int) -> bool:
        """Call when a replica dies or hangs before the request's first token.

        A worker numbers such outages. In a wave, others come between those that a stream meets.
        """
        if self._outage_index != outage_index:
            self._outage_count = self._outage_count + 1 if self._outage_index == outage_index - 1 else 1
            self._outage_index = outage_index
        return self._outage_count >= MAX_FAILURES

    def add_rejection(self, *, is_refusal_late: bool) -> bool:
        """Return whether another agent may be tried. A late refusal is worth more attempts."""
        self.rejection_count += 1
        return self.rejection_count <= MAX_REJECTIONS * (2 if is_refusal_late else 1)
