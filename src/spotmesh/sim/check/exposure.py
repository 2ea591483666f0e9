"""Which attempts an injected fault affected, at their own router or their own replica."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from spotmesh.sim.check.fleet import EngineLog, FaultKind, Machine, ReplicaFault, cuts_off_role
from spotmesh.sim.check.run import RecordArray, Run
from spotmesh.sim.records import FaultRecord
from spotmesh.sim.records.engine_log import EngineEvent

CLOCK_TOLERANCE_S = 0.1
"""Between a signal and its record, and between the clocks of two processes."""
DETECTION_S = 1.0
"""For this long after a replica's death, a distant router may still send it requests."""

FAULT_KINDS: tuple[FaultKind, ...] = ("killed", "hung", "slow", "handover")
_RESUME, _CALL = len(FAULT_KINDS), len(FAULT_KINDS) + 1
_VISIT_FIELDS = [("request_key", "u8"), ("time", "f8"), ("fault_start_s", "f8"), ("kind", "u1")]

Mask = NDArray[np.bool_]
_Times = NDArray[np.float64]


@dataclass(frozen=True)
class Exposure:
    """One entry per attempt."""

    is_router_down: Mask
    """Its router or a worker was killed, paused or lost with its region, or cut off before any response."""
    is_router_affected: Mask
    """Its router had a fault on the path of requests. Like is_router_down, this covers a chain's routers."""
    is_exchange_affected: Mask
    """Like is_router_affected, with one entry per exchange."""
    is_fault_affected: Mask
    router_onset_s: _Times
    """Of the first of those faults. Infinite if there was none."""
    replica_onset_s: _Times
    by_replica_fault: dict[FaultKind, Mask]
    """By its first fault: a stream that was handed over does not also count when that replica dies."""
    resume_delay_s: _Times
    """From its replica's fault until another engine continued it. Infinite if none did."""
    is_call_regenerated: Mask
    """It was resumed after an engine had begun its tool call."""


def list_faulted_routers(run: Run, fault: FaultRecord) -> list[int]:
    """A target REGION/ZONE selects only replicas. Requests need no controller, control store or market."""
    if fault.type == "partition" and not any(cuts_off_role(fault, role) for role in ("replica", "ledger")):
        return []
    return [
        index
        for index, router in enumerate(run.metadata.routers)
        if (fault.role == "router" and router.name in fault.names) or router.region in fault.targets
    ]


def _list_request_faults(machine: Machine) -> list[ReplicaFault]:
    return [fault for fault in machine.faults if fault.affects_requests]


def join_keys(
    sorted_keys: NDArray[np.uint64], keys: NDArray[np.uint64]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the index in keys and the index in sorted_keys of each equal pair."""
    # Searching for sorted keys avoids a cache miss at each step.
    order = np.argsort(keys)
    first_indexes = np.searchsorted(sorted_keys, keys[order], side="left")
    counts = np.searchsorted(sorted_keys, keys[order], side="right") - first_indexes
    offsets = np.arange(counts.sum()) - np.repeat(np.cumsum(counts) - counts, counts)
    return np.repeat(order, counts), np.repeat(first_indexes, counts) + offsets


class FaultIndex:
    """Add every engine log, then look up histories.

    A *visit* says that a replica had a request at some time, and that a fault of that replica had not ended.
    It comes from the engine's log or, for a replica that could not log, from the network's capture.
    """

    def __init__(self, run: Run, machines: list[Machine]) -> None:
        self._run = run
        self._visit_parts = [np.zeros(0, _VISIT_FIELDS)]
        self._visits: NDArray[np.void] | None = None
        self._visit_keys = np.zeros(0, np.uint64)
        for machine in machines:
            for fault in _list_request_faults(machine):
                end_s = fault.end_s + (DETECTION_S if fault.kind == "killed" else CLOCK_TOLERANCE_S)
                requests = [item for item in machine.unanswered_requests if item.time <= end_s]
                keys = np.array([item.request_key for item in requests], np.uint64)
                times_s = [item.time for item in requests]
                self._add_visits(keys, times_s, FAULT_KINDS.index(fault.kind), fault.start_s)

    def add_engine_log(self, log: EngineLog) -> None:
        records, machine = log.records, log.machine

        def add_records(mask: Mask, kind: int, fault_start_s: float = -np.inf) -> None:
            self._add_visits(records.request_key[mask], records.time[mask], kind, fault_start_s)

        is_resume, is_cancel = records.kind == EngineEvent.RESUME, records.kind == EngineEvent.CANCEL
        add_records(is_resume, _RESUME)
        is_call = records.kind == EngineEvent.CALL
        if not machine.faults:
            is_call[is_call] = np.isin(records.request_key[is_call], records.request_key[is_cancel])
        add_records(is_call, _CALL)
        for fault in _list_request_faults(machine):
            is_start = is_resume | (records.kind == EngineEvent.START)
            is_start &= records.time <= fault.end_s + CLOCK_TOLERANCE_S
            add_records(is_start, FAULT_KINDS.index(fault.kind), fault.start_s)
        add_records(is_cancel & (records.time >= machine.notice_s), FAULT_KINDS.index("handover"))

    def find_exposure(self, attempts: RecordArray, exchanges: RecordArray) -> Exposure:
        sent_s = attempts.due_s + attempts.send_s
        start_s = sent_s - CLOCK_TOLERANCE_S
        end_s = attempts.due_s + attempts.end_s + CLOCK_TOLERANCE_S
        # A router that has continued owes every new attempt its timing, so no tolerance follows its fault.
        is_router_down, router_onset_s = self._find_router_faults(attempts, sent_s, end_s)
        due_s = attempts.due_s[exchanges.attempt_index]
        is_exchange_down, exchange_onset_s = self._find_router_faults(
            exchanges, due_s + exchanges.send_s, due_s + exchanges.end_s + CLOCK_TOLERANCE_S
        )
        is_router_down[exchanges.attempt_index], router_onset_s[exchanges.attempt_index] = False, np.inf
        is_router_down[exchanges.attempt_index[is_exchange_down]] = True
        np.minimum.at(router_onset_s, exchanges.attempt_index, exchange_onset_s)
        is_router_affected = np.isfinite(router_onset_s)
        indexes, kinds, times_s = self._match_visits(attempts, start_s, end_s)
        first_times_s = np.full((_CALL + 1, len(attempts)), np.inf)
        np.minimum.at(first_times_s, (kinds, indexes), times_s)
        fault_times_s = first_times_s[:_RESUME].min(axis=0)

        indexes, times_s = indexes[kinds == _RESUME], times_s[kinds == _RESUME]
        delays_s = times_s - fault_times_s[indexes]
        is_after_fault = delays_s >= -CLOCK_TOLERANCE_S
        resume_delay_s = np.full(len(attempts), np.inf)
        np.minimum.at(resume_delay_s, indexes[is_after_fault], np.maximum(delays_s[is_after_fault], 0.0))
        is_call_regenerated = np.zeros(len(attempts), bool)
        is_call_regenerated[indexes[times_s > first_times_s[_CALL, indexes]]] = True
        return Exposure(
            is_router_down,
            is_router_affected,
            np.isfinite(exchange_onset_s),
            is_router_affected | np.isfinite(fault_times_s),
            router_onset_s,
            fault_times_s,
            dict(
                zip(
                    FAULT_KINDS,
                    np.isfinite(fault_times_s) & (first_times_s[:_RESUME] == fault_times_s),
                    strict=True,
                )
            ),
            resume_delay_s,
            is_call_regenerated,
        )

    def _find_router_faults(
        self, attempts: RecordArray, start_s: _Times, end_s: _Times
    ) -> tuple[Mask, _Times]:
        """Return whether each attempt's router was down during it, and when its first fault began."""
        is_down, onset_s = np.zeros(len(attempts), bool), np.full(len(attempts), np.inf)
        for fault in self._run.faults:
            if router_indexes := list_faulted_routers(self._run, fault):
                overlaps = (fault.time <= end_s) & (start_s <= fault.end_time)
                overlaps &= np.isin(attempts.router_index, router_indexes)
                onset_s[overlaps] = np.minimum(onset_s[overlaps], fault.time)
                if fault.type == "pause":
                    # Only a running worker can have begun a response to a request that lay within the pause.
                    overlaps &= (
                        (attempts.status == 0)
                        | (start_s <= fault.time + CLOCK_TOLERANCE_S)
                        | (fault.end_time <= end_s)
                    )
                elif fault.type == "partition":
                    # A router without replicas closes its listener and idle connections, but no response.
                    overlaps &= (attempts.status == 0) & cuts_off_role(fault, "replica")
                is_down |= overlaps & (fault.type in ("kill", "pause", "region_outage", "partition"))
        return is_down, onset_s

    def _add_visits(
        self, request_keys: NDArray[np.uint64], times_s: ArrayLike, kind: int, fault_start_s: float
    ) -> None:
        visits = np.zeros(len(request_keys), _VISIT_FIELDS)
        visits["request_key"], visits["time"] = request_keys, times_s
        visits["fault_start_s"], visits["kind"] = fault_start_s, kind
        self._visit_parts.append(visits)

    def _match_visits(
        self, attempts: RecordArray, start_s: _Times, end_s: _Times
    ) -> tuple[NDArray[np.intp], NDArray[np.uint8], _Times]:
        """Return the attempt's index, the kind and the onset of each visit that falls within an attempt."""
        if self._visits is None:
            visits = np.concatenate(self._visit_parts)
            self._visits = visits.take(np.argsort(visits["request_key"]))
            self._visit_keys = np.ascontiguousarray(self._visits["request_key"])
            self._visit_parts.clear()
        attempt_indexes, visit_indexes = join_keys(self._visit_keys, attempts.request_key)
        visits = self._visits.take(visit_indexes)
        onsets_s = np.maximum(visits["time"], visits["fault_start_s"])
        matches = (visits["time"] >= start_s[attempt_indexes]) & (onsets_s <= end_s[attempt_indexes])
        return attempt_indexes[matches], visits["kind"][matches], onsets_s[matches]
