"""The load that clients offered against the capacity that engines had, in each second."""

import math

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.exposure import Mask
from spotmesh.sim.check.fleet import Machine, count_by_second, sum_ready_units
from spotmesh.sim.check.histories import History
from spotmesh.sim.check.report import MILLION, ReportFields, compute_ratio
from spotmesh.sim.check.run import RecordArray, Run
from spotmesh.sim.records.history import Flag
from spotmesh.sim.scenario.demand import compute_miss_shares

MIN_ROOM = 1.03
"""A refusal had room if usable capacity was at least this many times the offered load."""

Series = NDArray[np.float64]
"""Index i describes the second from time i to i + 1, up to duration_s."""


class CapacityScores:
    """Add each history, then call finish(). Flex requests are left out: they must give way to the others."""

    def __init__(self, run: Run, machines: list[Machine]) -> None:
        self._run = run
        self._second_count = math.ceil(run.scenario.duration_s)
        self._first_attempts, self._refusals, self._streams, self._prompt_tokens = np.zeros(
            (4, self._second_count)
        )
        self._kv_tokens = np.zeros(self._second_count)
        speeds = _sum_speeds(machines, self._second_count)
        self.usable_replicas: Series = np.minimum(speeds[:-1], speeds[1:])

    @property
    def offered_replicas(self) -> Series:
        replica = self._run.scenario.replica
        missed_tokens = self._prompt_tokens * compute_miss_shares(self._run.scenario)
        needs = (
            self._streams / replica.rated_streams,
            missed_tokens / replica.prefill_tokens_per_s,
            self._kv_tokens / (replica.kv_tokens or math.inf),
        )
        return np.asarray(np.max(needs, axis=0))

    @property
    def refusals_with_room(self) -> Series:
        return np.asarray(self._refusals * (self.usable_replicas >= MIN_ROOM * self.offered_replicas))

    def add_history(self, history: History) -> None:
        indexes = history.first_indexes[~history.has_flag(Flag.FLEX)[history.first_indexes]]
        first, replica = history.attempts.take(indexes), self._run.scenario.replica
        token_counts = np.where(first.hang_up_tokens > 0, first.hang_up_tokens, first.output_tokens)
        ends_s = first.due_s + replica.first_token_s + token_counts / replica.tokens_per_s
        self._streams += compute_occupancy(first.due_s, ends_s, self._second_count)
        if replica.kv_tokens:
            mean_tokens = first.prompt_tokens + token_counts / 2
            self._kv_tokens += compute_occupancy(first.due_s, ends_s, self._second_count, mean_tokens)
        self._first_attempts += self._sum_by_second(first, np.ones(len(first), bool))
        self._refusals += self._sum_by_second(first, history.is_refusal[indexes])
        self._prompt_tokens += self._sum_by_second(first, first.prompt_tokens)

    def finish(self) -> ReportFields:
        seconds = slice(math.floor(self._run.scenario.score_from_s), None)
        offered = self.offered_replicas[seconds]
        shortfall = np.maximum(offered - self.usable_replicas[seconds], 0.0)
        return {
            "refused_with_room_per_million": compute_ratio(
                self.refusals_with_room[seconds].sum(), self._first_attempts[seconds].sum(), MILLION
            ),
            "capacity_shortfall_per_million": compute_ratio(shortfall.sum(), offered.sum(), MILLION),
        }

    def _sum_by_second(self, attempts: RecordArray, weights: Mask | NDArray[np.uint32]) -> Series:
        seconds = np.minimum(attempts.due_s.astype(np.intp), self._second_count - 1)
        return np.asarray(np.bincount(seconds, weights, self._second_count), np.float64)


def compute_occupancy(
    starts_s: NDArray[np.float64],
    ends_s: NDArray[np.float64],
    second_count: int,
    weights: Series | float = 1.0,
) -> Series:
    """Return the mean total weight of the open intervals in each second."""
    return _integrate_steps(starts_s, weights, second_count) - _integrate_steps(ends_s, weights, second_count)


def _integrate_steps(times_s: NDArray[np.float64], weights: Series | float, second_count: int) -> Series:
    """Return the mean in each second of a function that rises by one weight at each of times_s."""
    times_s = np.nan_to_num(times_s, nan=second_count).clip(0, second_count)
    seconds = times_s.astype(np.intp)
    totals = np.cumsum(np.bincount(seconds, np.broadcast_to(weights, len(seconds)), second_count))
    return np.asarray(totals - np.bincount(seconds, weights * (times_s - seconds), second_count))[
        :second_count
    ]


def _sum_speeds(machines: list[Machine], end_s: int) -> NDArray[np.float64]:
    """Return the sum of the ready engines' speeds at each whole second from 0 to end_s."""
    total = sum_ready_units(machines, end_s)
    for machine in machines:
        if slow_faults := [fault for fault in machine.faults if fault.kind == "slow"]:
            speeds = np.ones(end_s + 1)
            for fault in sorted(slow_faults, key=lambda fault: -fault.speed):
                speeds[count_by_second([(fault.start_s, fault.end_s)], end_s) > 0] = fault.speed
            total += sum_ready_units([machine], end_s) * (speeds - 1)
    return total
