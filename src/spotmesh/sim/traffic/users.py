"""The users who replay a trace of conversations. No I/O.

Each has an offset into the trace, which wraps. A turn is due for the users in descending order of offset, so
one cursor per turn finds the next arrivals without visiting the millions of idle users.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.conversations import ConversationTrace

_USER_STREAM = 0x75736572


class DueTurns(NamedTuple):
    """Parallel arrays, in order of time."""

    due_s: NDArray[np.float64]
    rows: NDArray[np.intp]
    users: NDArray[np.uint64]
    """Random 64-bit IDs. A user who has replayed the whole trace gets a new one."""
    geography_indexes: NDArray[np.intp]
    """Into the sorted names of traffic.origins."""


def hash_integers(values: NDArray[np.uint64], salt: int) -> NDArray[np.uint64]:
    """Return the SplitMix64 output for each value."""
    mixed = values + np.uint64((salt + 1) * 0x9E3779B97F4A7C15 % 2**64)
    mixed = (mixed ^ (mixed >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    mixed = (mixed ^ (mixed >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.asarray(mixed ^ (mixed >> np.uint64(31)), np.uint64)


def draw_for_users(users: NDArray[np.uint64], purpose: int) -> NDArray[np.float64]:
    """Return a number in [0, 1) that is the same for each turn of a user."""
    return np.asarray((hash_integers(users, purpose) >> np.uint64(11)) / 2.0**53)


class UserPopulation:
    """Each user has a geography and a request rate of that geography, above which the user is active."""

    def __init__(self, scenario: Scenario, trace: ConversationTrace, rates: NDArray[np.float64]) -> None:
        """rates has the whole run's requests per second."""
        self._traffic = scenario.traffic
        self._rates = rates
        peak_rates = np.max([self._get_origin_rates(second) for second in range(len(rates))], axis=0)
        self._rate_bounds = np.concatenate(([0.0], np.cumsum(peak_rates)))
        user_count = max(1, math.ceil(self._rate_bounds[-1] / trace.requests_per_user_s))
        self._total_rate = user_count * trace.requests_per_user_s
        rng = np.random.default_rng([scenario.seed, _USER_STREAM])
        self._salt = int(rng.integers(1 << 62))
        self._period_s = trace.period_s
        self._offsets_s = np.sort(rng.random(user_count)) * self._period_s
        self._times_s = np.array([turn.time_s - trace.turns[0].time_s for turn in trace.turns])

    def iterate_turns(self, slices_per_s: int) -> Iterator[DueTurns]:
        """Yield the active users' turns in each slice of time."""
        # By row: the index of its next user, less the user count for each time that the trace has wrapped.
        cursors = np.searchsorted(self._offsets_s, self._times_s, side="right") - 1
        due_s = self._compute_due_times(np.arange(len(cursors)), cursors)
        for index in range(len(self._rates) * slices_per_s):
            end_s = (index + 1) / slices_per_s
            rows = np.flatnonzero(due_s < end_s)
            parts = [(due_s[rows], rows, cursors[rows])]
            while len(rows):
                cursors[rows] -= 1
                due_s[rows] = self._compute_due_times(rows, cursors[rows])
                rows = rows[due_s[rows] < end_s]
                parts.append((due_s[rows], rows, cursors[rows]))
            yield self._select_active_turns(
                index // slices_per_s, *map(np.concatenate, zip(*parts, strict=True))
            )

    def _select_active_turns(
        self, second: int, due_s: NDArray[np.float64], rows: NDArray[np.intp], cursors: NDArray[np.intp]
    ) -> DueTurns:
        user_indexes = (cursors % len(self._offsets_s)).astype(np.uint64)
        positions = draw_for_users(user_indexes, self._salt) * self._total_rate
        geography_indexes = np.searchsorted(self._rate_bounds[1:-1], positions, side="right")
        origin_rates = self._get_origin_rates(second)
        is_active = positions - self._rate_bounds[geography_indexes] < origin_rates[geography_indexes]
        order = np.flatnonzero(is_active)
        order = order[np.argsort(due_s[order], kind="stable")]
        users = hash_integers(cursors[order].astype(np.uint64), self._salt + 1)
        return DueTurns(due_s[order], rows[order], users, geography_indexes[order])

    def _compute_due_times(self, rows: NDArray[np.intp], cursors: NDArray[np.intp]) -> NDArray[np.float64]:
        cycles, indexes = np.divmod(cursors, len(self._offsets_s))
        return np.asarray(self._times_s[rows] - self._offsets_s[indexes] - cycles * self._period_s)

    def _get_origin_rates(self, second: int) -> NDArray[np.float64]:
        shares = self._traffic.get_origin_shares(second + 0.5)
        return np.asarray(self._rates[second] * np.array([shares[name] for name in sorted(shares)]))
