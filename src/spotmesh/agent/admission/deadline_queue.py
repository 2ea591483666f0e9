"""The prompts that an agent has admitted and not yet given to its engine. No I/O.

An engine prefills in order of arrival, so the agent keeps the queue and chooses the order. Each prompt has a
deadline for the end of its prefill. The queue is always feasible in order of deadline, as far as the
estimates hold, and the shortest prompt that keeps it so goes first.
"""

import bisect
import math
from collections.abc import Hashable
from operator import attrgetter
from typing import NamedTuple

from spotmesh.protocol.bounds import BATCH_S

RESUME_SHARE = 1 / 8
"""Of the prefill time, for a backlog of resumes, besides all idle time. A late resume is bad once, whereas a
displaced turn returns and displaces another (journal/decisions/deadline-admission.md)."""


class Placement(NamedTuple):
    starts_at: float
    """At the latest, unless later prompts use the slack before the deadline."""
    deadline: float


class _Prompt(NamedTuple):
    key: Hashable
    prefill_s: float
    deadline: float


_get_deadline = attrgetter("deadline")


class DeadlineQueue:
    """free_at is when the engine will have prefilled the prompts that it already has."""

    def __init__(self) -> None:
        self._prompts: list[_Prompt] = []
        """By deadline. Those without one use only idle time."""
        self._resume_deadline = -math.inf

    def __len__(self) -> int:
        return len(self._prompts)

    def sum_prefill_s(self) -> float:
        return sum([prompt.prefill_s for prompt in self._prompts])

    def place_prompt(self, prefill_s: float, deadline: float, free_at: float) -> Placement:
        """Return the first position, from that of deadline on, at which no other prompt becomes late."""
        starts_at = ends_at = free_at
        deadline = max(deadline, free_at + prefill_s)
        for prompt in self._prompts:
            ends_at += prompt.prefill_s
            if prompt.deadline <= deadline or prompt.deadline < ends_at + prefill_s:
                starts_at, deadline = ends_at, max(deadline, prompt.deadline, ends_at + prefill_s)
        return Placement(starts_at, deadline)

    def allocate_resume_deadline(self, prefill_s: float, earliest_deadline: float, now: float) -> float:
        """Space the deadlines of resumes so that they get RESUME_SHARE, however many new requests arrive."""
        if not self._prompts:
            self._resume_deadline = now
        self._resume_deadline = max(self._resume_deadline, now) + prefill_s / RESUME_SHARE
        return max(earliest_deadline, self._resume_deadline)

    def add_prompt(self, key: Hashable, prefill_s: float, deadline: float) -> None:
        bisect.insort(self._prompts, _Prompt(key, prefill_s, deadline), key=_get_deadline)

    def remove_prompt(self, key: Hashable) -> None:
        self._prompts = [prompt for prompt in self._prompts if prompt.key is not key]

    def take_prompt(self, free_at: float) -> Hashable:
        """Remove and return the next prompt. The queue must not be empty."""
        prompts, best_index, ends_at, slack_s = self._prompts, 0, free_at, math.inf
        for index, prompt in enumerate(prompts):
            if prompt.deadline == math.inf:
                break
            if prompt.prefill_s <= slack_s and prompt.prefill_s < prompts[best_index].prefill_s:
                best_index = index
            ends_at += prompt.prefill_s
            # The estimates of the prompts that pass it may be too low.
            slack_s = min(slack_s, prompt.deadline - ends_at - BATCH_S)
        return prompts.pop(best_index).key
