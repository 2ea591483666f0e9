"""Which attempts an injected fault touched, at their own router or their own replica."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.fleet import EngineLog, FaultKind, Machine
from spotmesh.sim.check.intervals import Interval, merge_intervals
from spotmesh.sim.check.run import RecordArray, Run
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.scenario import resolve_targets

CLOCK_TOLERANCE_S = 0.1
"""Between a signal and its record, and between the clocks of two processes."""
DETECTION_S = 1.0
"""For this long after a replica's death, a distant router may still send it requests."""

FAULT_KINDS: tuple[FaultKind, ...] = ("killed", "hung", "slow", "handover")
_RESUME = len(FAULT_KINDS)
_VISIT_FIELDS = [("request_key", "u8"), ("time", "f8"), ("fault_start_s", "f8"), ("kind", "u1")]

Mask = NDArray[np.bool_]


@dataclass(frozen=True)
class Exposure:
    """One entry per attempt."""

    is_router_down: Mask
    """Its router was killed or paused."""
    is_touched: Mask
    is_resumed: Mask
    by_replica_fault: dict[FaultKind, Mask]


class FaultIndex:
    """Add every engine log, then look up histories.

    A *visit* says that an engine had a request at some time, and that a fault of that engine had not ended.
    """

    def __init__(self, run: Run, machines: list[Machine]) -> None:
        self._run = run
        self._visit_parts = [np.zeros(0, _VISIT_FIELDS)]
        self._visits: NDArray[np.void] | None = None
        self._visit_keys = np.zeros(0, np.uint64)
        self._replica_faults = merge_intervals(
            (fault.start_s, fault.end_s + DETECTION_S) for machine in machines for fault in machine.faults
        )

    def add_engine_log(self, log: EngineLog) -> None:
        records = log.records
        is_resume = records.kind == EngineEvent.RESUME
        self._add_visits(records[is_resume], -np.inf, _RESUME)
        if not log.machine.faults and not log.machine.is_reclaimed:
            return
        starts = records[is_resume | (records.kind == EngineEvent.START)]
        for fault in log.machine.faults:
            early_starts = starts[starts.time <= fault.end_s + CLOCK_TOLERANCE_S]
            self._add_visits(early_starts, fault.start_s, FAULT_KINDS.index(fault.kind))
        handovers = records[(records.kind == EngineEvent.CANCEL) & (records.time >= log.machine.notice_s)]
        self._add_visits(handovers, -np.inf, FAULT_KINDS.index("handover"))

    def find_exposure(self, attempts: RecordArray) -> Exposure:
        start_s = attempts.due_s + attempts.send_s - CLOCK_TOLERANCE_S
        end_s = attempts.due_s + attempts.end_s + CLOCK_TOLERANCE_S
        is_router_down = np.zeros(len(attempts), bool)
        is_touched = np.zeros(len(attempts), bool)
        for fault in self._run.faults:
            regions = {region for region, _ in resolve_targets(self._run.scenario, fault.targets)}
            router_indexes = [
                index
                for index, router in enumerate(self._run.metadata.routers)
                if (fault.role == "router" and router.name in fault.names)
                or (fault.type == "partition" and router.region in regions)
            ]
            if router_indexes:
                overlaps = _find_overlaps(start_s, end_s, [(fault.time, fault.end_time)])
                overlaps &= np.isin(attempts.router_index, router_indexes)
                is_touched |= overlaps
                is_router_down |= overlaps & (fault.type in ("kill", "pause"))

        has_visit = self._match_visits(attempts, start_s, end_s)
        is_touched |= has_visit[:_RESUME].any(axis=0)
        # A dead or frozen engine cannot log what was sent to it. There, the router's claim that a replica
        # failed counts, but only while some replica did have a fault.
        claims_failure = has_visit[_RESUME]
        is_touched |= claims_failure & _find_overlaps(start_s, end_s, self._replica_faults)
        by_replica_fault = dict(zip(FAULT_KINDS, has_visit[:_RESUME], strict=True))
        return Exposure(is_router_down, is_touched, has_visit[_RESUME], by_replica_fault)

    def _add_visits(self, records: RecordArray, fault_start_s: float, kind: int) -> None:
        visits = np.zeros(len(records), _VISIT_FIELDS)
        visits["request_key"], visits["time"] = records.request_key, records.time
        visits["fault_start_s"], visits["kind"] = fault_start_s, kind
        self._visit_parts.append(visits)

    def _match_visits(
        self, attempts: RecordArray, start_s: NDArray[np.float64], end_s: NDArray[np.float64]
    ) -> Mask:
        """Return a matrix: by kind and attempt, whether a visit and its fault fall within the attempt."""
        if self._visits is None:
            visits = np.concatenate(self._visit_parts)
            self._visits = visits.take(np.argsort(visits["request_key"]))
            self._visit_keys = np.ascontiguousarray(self._visits["request_key"])
            self._visit_parts.clear()
        # Searching for sorted keys avoids a cache miss at each step.
        order = np.argsort(attempts.request_key)
        keys = attempts.request_key[order]
        first_indexes = np.searchsorted(self._visit_keys, keys, side="left")
        counts = np.searchsorted(self._visit_keys, keys, side="right") - first_indexes
        attempt_indexes = np.repeat(order, counts)
        offsets = np.arange(len(attempt_indexes)) - np.repeat(np.cumsum(counts) - counts, counts)
        visits = self._visits.take(np.repeat(first_indexes, counts) + offsets)
        matches = visits["time"] >= start_s[attempt_indexes]
        matches &= np.maximum(visits["time"], visits["fault_start_s"]) <= end_s[attempt_indexes]
        has_visit = np.zeros((_RESUME + 1, len(attempts)), bool)
        has_visit[visits["kind"][matches], attempt_indexes[matches]] = True
        return has_visit


def _find_overlaps(
    start_s: NDArray[np.float64], end_s: NDArray[np.float64], disjoint: list[Interval]
) -> Mask:
    fault_starts_s, fault_ends_s = np.array(disjoint, dtype=np.float64).reshape(-1, 2).T
    return np.searchsorted(fault_starts_s, end_s, side="right") > np.searchsorted(fault_ends_s, start_s)
