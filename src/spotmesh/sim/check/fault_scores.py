"""What each fault cost the clients, and how much of that no router could have avoided."""

import math
from collections import Counter

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.exposure import Exposure, Mask, join_keys, list_faulted_routers
from spotmesh.sim.check.fleet import EngineLog
from spotmesh.sim.check.histories import History
from spotmesh.sim.check.report import LostRouter, ReportFields, compute_ratio
from spotmesh.sim.check.run import Run
from spotmesh.sim.records import FaultRecord
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.history import Flag, Outcome
from spotmesh.sim.traffic.deadlines import compute_end_deadline_s

REACTION_S = 10.0
"""A request that is due this long after a fault's start meets a service that has had time to react."""
RATE_WINDOW_S = 20.0
_CALL_FIELDS = [("request_key", "u8"), ("start_s", "f8"), ("warning_s", "f8"), ("death_s", "f8")]


def _list_router_losses(run: Run) -> list[tuple[FaultRecord, int]]:
    """Return each loss with its router's index, once, although every host records it."""
    losses, end_times = [], dict[int, float]()
    for fault in run.faults:
        if fault.type in ("kill", "pause", "region_outage"):
            for index in list_faulted_routers(run, fault):
                if fault.time >= end_times.get(index, fault.time):
                    losses.append((fault, index))
                    end_times[index] = fault.end_time
    return losses


class FaultScores:
    """Add every engine log, then each history, then call finish()."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._calls = [np.zeros(0, _CALL_FIELDS)]
        """Tool calls that began before their replica had any warning of its death."""
        self._failed_streams: Counter[str] = Counter()
        self._unavoidable_count = self._settled_bad_count = 0
        self._router_losses = _list_router_losses(run)
        self._bad_counts, self._arrival_counts = np.zeros((2, len(self._router_losses)), np.int64)

    def add_engine_log(self, log: EngineLog) -> None:
        records = log.records[log.records.kind == EngineEvent.CALL]
        for death_s in {fault.start_s for fault in log.machine.faults if fault.kind == "killed"}:
            warning_s = min(log.machine.notice_s, death_s)
            started = records[records.time < warning_s]
            calls = np.zeros(len(started), _CALL_FIELDS)
            calls["request_key"], calls["start_s"] = started.request_key, started.time
            calls["warning_s"], calls["death_s"] = warning_s, death_s
            self._calls.append(calls)

    def add_history(self, history: History, exposure: Exposure, is_scored: Mask, is_bad: Mask) -> None:
        """is_scored and is_bad have one entry per request."""
        self._add_failed_streams(history, exposure)
        self._unavoidable_count += int(np.count_nonzero(self._find_unavoidable_calls(history) & is_scored))
        self._settled_bad_count += int(np.count_nonzero(self._find_settled_requests(history) & is_bad))
        attempts, first = history.attempts, history.attempts.take(history.first_indexes)
        start_s, end_s = attempts.due_s + attempts.send_s, attempts.due_s + attempts.end_s
        for row, (fault, router_index) in enumerate(self._router_losses):
            is_lost = (
                (attempts.router_index == router_index) & (fault.time <= end_s) & (start_s <= fault.end_time)
            )
            self._bad_counts[row] += np.count_nonzero(is_bad & (history.count_by_request(is_lost) > 0))
            is_recent = (fault.time - RATE_WINDOW_S <= first.due_s) & (first.due_s < fault.time)
            self._arrival_counts[row] += np.count_nonzero(is_recent & (first.router_index == router_index))

    def finish(self) -> ReportFields:
        return {
            "failed_streams": dict((+self._failed_streams).most_common()),
            "unavoidable_late_calls": self._unavoidable_count,
            "settled_bad_requests": self._settled_bad_count,
            "lost_routers": [
                LostRouter(
                    name=self._run.metadata.routers[router_index].name,
                    at_s=round(fault.time, 1),
                    bad_requests=int(bad_count),
                    arrivals_s=compute_ratio(bad_count, arrival_count, min(RATE_WINDOW_S, fault.time)),
                )
                for (fault, router_index), bad_count, arrival_count in zip(
                    self._router_losses, self._bad_counts, self._arrival_counts, strict=True
                )
            ],
        }

    def _add_failed_streams(self, history: History, exposure: Exposure) -> None:
        is_failed = (history.attempts.received_tokens > 0) & ~history.has_outcome(
            Outcome.COMPLETE, Outcome.HANG_UP
        )
        is_complete = history.has_outcome(Outcome.COMPLETE)
        # A retry follows the failure, so only a response that was sent earlier can have taken the ID.
        completion_sent_s = np.full(len(history.request_keys), np.inf)
        completion_sent_s[history.request_indexes[is_complete]] = history.attempts.send_s[is_complete]
        has_conflict = history.has_exchange(history.exchanges.status == 409)
        conditions = {
            "flex": history.has_flag(Flag.FLEX),
            "duplicate_completed": completion_sent_s[history.request_indexes] < history.attempts.end_s,
            "committed_before_double_loss": has_conflict
            & exposure.is_router_down
            & exposure.by_replica_fault["killed"],
            "error_event": history.has_outcome(Outcome.ERROR_EVENT),
            "reconnect_failed": history.has_outcome(Outcome.RECONNECT_FAILED),
            "cut": is_failed,
        }
        for cause, mask in conditions.items():
            self._failed_streams[cause] += int(np.count_nonzero(is_failed & mask))
            is_failed = is_failed & ~mask

    def _find_unavoidable_calls(self, history: History) -> Mask:
        """Return the requests whose call could neither end before the death nor start again in time."""
        scenario, calls = self._run.scenario, np.concatenate(self._calls)
        call_indexes, indexes = join_keys(history.request_keys, calls["request_key"])
        calls = calls.take(call_indexes)
        requests = history.attempts.take(history.first_indexes[indexes])
        call_s = (requests.output_tokens - requests.output_tokens // 2 - 1) / scenario.replica.tokens_per_s
        deadline_s = requests.due_s + compute_end_deadline_s(requests.output_tokens, scenario)
        is_late = (calls["start_s"] + call_s > calls["death_s"]) & (
            calls["warning_s"] + scenario.replica.first_token_s + call_s > deadline_s
        )
        is_late &= requests.flag_bits & Flag.SLOW_READER == 0
        return np.bincount(indexes[is_late], minlength=len(history.request_keys)) > 0

    def _find_settled_requests(self, history: History) -> Mask:
        """Return the requests due over REACTION_S after an event's start, to end before the next one."""
        scenario, first = self._run.scenario, history.attempts.take(history.first_indexes)
        starts_s: NDArray[np.float64] = np.array(
            [-math.inf, *(item.at_s for item in scenario.events), math.inf]
        )
        indexes = np.searchsorted(starts_s, first.due_s, side="right")
        deadline_s = first.due_s + compute_end_deadline_s(first.output_tokens, scenario)
        return np.asarray(
            (first.due_s > starts_s[indexes - 1] + REACTION_S) & (deadline_s < starts_s[indexes])
        )
