"""Where time was lost: the cause of each delay, and the phases of typical and of slow requests.

A cause explains a violation, and excuses none.
"""

import math
from collections import Counter, defaultdict

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.engine_times import find_engine_times
from spotmesh.sim.check.exposure import Exposure, Mask
from spotmesh.sim.check.fleet import Machine
from spotmesh.sim.check.histories import History
from spotmesh.sim.check.phases import summarize_phases
from spotmesh.sim.check.report import ReportFields
from spotmesh.sim.check.run import RecordArray, Run
from spotmesh.sim.check.stalls import StallIndex, Times
from spotmesh.sim.check.stream_promises import MAX_REFUSAL_S, MAX_TOKEN_GAP_S
from spotmesh.sim.records.history import RECORD_FIELDS, Flag, Outcome
from spotmesh.sim.scenario.demand import compute_request_rates
from spotmesh.sim.traffic.deadlines import check_deadlines

DELAY_KINDS = ("long_gap", "late_first_token", "late_end", "late_refusal")
_GAP, _FIRST_TOKEN, _END, _REFUSAL, _SAMPLE = range(5)
CAUSES = ("engine", "agent", "link", "worker", "generator", "ledger", "move", "fault", "unexplained")
MIN_EXPLAINED_SHARE = 0.2
"""A cause must account for this share of a delay. Flushes and round trips account for much of a short one."""
MAX_SAMPLE_COUNT = 500_000

_ROW_FIELDS = [*RECORD_FIELDS, ("delay_kind", "u1"), ("generator_index", "u2"), ("has_fault", "?")]
_Evidence = dict[str, Times]
"""By cause, the seconds for which it accounts."""


class DelayAttribution:
    """Add each history, then call finish(), which reads the engine logs again."""

    def __init__(self, run: Run, machines: list[Machine], stalls: StallIndex) -> None:
        self._run = run
        self._machines = machines
        self._stalls = stalls
        self._rows = [np.zeros(0, _ROW_FIELDS)]
        self._sample_stride = max(1, math.ceil(compute_request_rates(run.scenario).sum() / MAX_SAMPLE_COUNT))
        self.counts_by_host: defaultdict[str, Counter[str]] = defaultdict(Counter)

    def add_history(self, history: History, exposure: Exposure) -> None:
        attempts, scenario = history.attempts, self._run.scenario
        meets_ttft, ends_on_time = check_deadlines(
            attempts, scenario, is_streaming=self._run.metadata.is_streaming
        )
        # A later attempt is late because of the earlier ones.
        is_first = np.zeros(len(attempts), bool)
        is_first[history.first_indexes] = True
        is_first &= history.is_sent & (attempts.received_tokens > 0)
        is_complete = is_first & history.has_outcome(Outcome.COMPLETE)
        is_reading = ~history.has_flag(Flag.SLOW_READER)
        is_sampled = (attempts.request_key % self._sample_stride == 0) & (
            attempts.due_s >= scenario.score_from_s
        )
        masks = {
            _GAP: is_reading & (attempts.max_gap_s > MAX_TOKEN_GAP_S),
            _FIRST_TOKEN: is_first & ~meets_ttft,
            _END: is_complete & meets_ttft & ~ends_on_time,
            _REFUSAL: history.is_refusal
            & (attempts.end_s - attempts.send_s - attempts.round_trip_s > MAX_REFUSAL_S),
            _SAMPLE: is_complete & is_reading & is_sampled,
        }
        has_fault = exposure.is_router_down | np.any([*exposure.by_replica_fault.values()], axis=0)
        for kind, mask in masks.items():
            rows = np.zeros(np.count_nonzero(mask), _ROW_FIELDS)
            rows[[name for name, _ in RECORD_FIELDS]] = attempts[mask]
            rows["delay_kind"], rows["generator_index"] = kind, history.generator_index
            rows["has_fault"] = has_fault[mask]
            self._rows.append(rows)

    def finish(self) -> ReportFields:
        rows: RecordArray = np.concatenate(self._rows).view(np.recarray)
        until_s = np.select(
            [rows.delay_kind == _GAP, rows.delay_kind == _FIRST_TOKEN],
            [rows.max_gap_end_s, rows.first_content_s],
            rows.end_s,
        )
        times = find_engine_times(self._run, self._machines, rows, rows.due_s + until_s)
        explainers = (
            self._explain_gaps,
            self._explain_first_tokens,
            self._explain_ends,
            self._explain_refusals,
        )
        delays = {}
        for kind, explain_delays in enumerate(explainers):
            mask = rows.delay_kind == kind
            causes = _choose_causes(*explain_delays(rows[mask], times[mask]), rows.has_fault[mask])
            counts = Counter(dict(zip(CAUSES, np.bincount(causes).tolist(), strict=False)))
            delays[DELAY_KINDS[kind]] = dict((+counts).most_common())
            self._count_by_host(causes, rows[mask], times[mask])
        is_sample = rows.delay_kind == _SAMPLE
        return {"delays": delays, "phases": summarize_phases(self._run, rows[is_sample], times[is_sample])}

    def _explain_gaps(self, rows: RecordArray, times: RecordArray) -> tuple[_Evidence, Times]:
        end_s = rows.due_s + rows.max_gap_end_s
        start_s = end_s - rows.max_gap_s
        evidence = self._measure_stalls(rows, times, start_s, end_s)
        flush_interval_s = times.flush_interval_s * (times.slow_flush_s >= start_s - MAX_TOKEN_GAP_S)
        evidence["worker"] = np.fmax(evidence["worker"], flush_interval_s)
        slowdown_s = times.slowdown_s - self._measure_lost_time(times)
        evidence["engine"] = rows.max_gap_s * slowdown_s / (times.finish_s - times.first_token_s + 1e-3)
        evidence["move"] = rows.max_gap_s * (times.resume_s >= start_s - MAX_TOKEN_GAP_S)
        return evidence, rows.max_gap_s

    def _explain_first_tokens(self, rows: RecordArray, times: RecordArray) -> tuple[_Evidence, Times]:
        sent_s = rows.due_s + rows.send_s
        received_s = np.fmax(times.start_s - times.agent_wait_s, sent_s)
        before = self._measure_stalls(rows, times, sent_s, received_s)
        during = self._measure_stalls(rows, times, times.start_s, times.first_token_s)
        evidence = self._measure_stalls(
            rows, times, np.fmax(times.first_token_s, sent_s), rows.due_s + rows.first_content_s
        )
        # Until a replica has the request, the worker holds it: it queues, dials, or tries other replicas.
        others_s = before["agent"] + before["link"] + before["generator"]
        before["worker"] = np.maximum(before["worker"], received_s - sent_s - rows.round_trip_s - others_s)
        evidence = _add_evidence(evidence, before)
        evidence["generator"] += rows.send_s
        evidence["agent"] += during["agent"] + np.nan_to_num(times.agent_wait_s)
        engine_s = times.first_token_s - times.start_s - self._run.scenario.replica.first_token_s
        evidence["engine"] = engine_s - during["agent"]
        return evidence, rows.first_content_s

    def _explain_ends(self, rows: RecordArray, times: RecordArray) -> tuple[_Evidence, Times]:
        """A short stall during the answer does not delay its end, because the following tokens catch up."""
        end_s, rated_s = rows.due_s + rows.end_s, rows.output_tokens / self._run.scenario.replica.tokens_per_s
        evidence = self._measure_stalls(rows, times, times.finish_s, end_s)
        evidence["ledger"] = end_s - times.finish_s - sum(evidence.values())
        lost_s = self._measure_lost_time(times)
        evidence["agent"] += lost_s
        evidence["engine"] = times.slowdown_s - lost_s
        generation_s = times.finish_s - times.first_token_s
        evidence["move"] = (generation_s - rated_s - times.slowdown_s) * (times.resume_s > times.start_s)
        return _add_evidence(evidence, self._explain_first_tokens(rows, times)[0]), rows.end_s - rated_s

    def _explain_refusals(self, rows: RecordArray, times: RecordArray) -> tuple[_Evidence, Times]:
        """A worker must refuse in time, whatever it is waiting for."""
        duration_s = rows.end_s - rows.send_s - rows.round_trip_s
        evidence = self._measure_stalls(rows, times, rows.due_s + rows.send_s, rows.due_s + rows.end_s)
        worker_s = np.maximum(evidence["worker"], duration_s - evidence["generator"])
        return {"worker": worker_s, "generator": evidence["generator"]}, duration_s

    def _measure_stalls(
        self, rows: RecordArray, times: RecordArray, start_s: Times, end_s: Times
    ) -> _Evidence:
        evidence = {cause: np.zeros(len(rows)) for cause in ("agent", "link", "worker", "generator")}
        routers, machines = self._run.metadata.routers, self._machines

        def add_overlap(cause: str, source: tuple[str, ...], group: NDArray[np.intp]) -> None:
            overlap_s = self._stalls.measure_overlap(source, start_s[group], end_s[group])
            evidence[cause][group] = np.nan_to_num(overlap_s)

        for index, group in _group_rows(rows.generator_index):
            add_overlap("generator", ("process", f"generator-{index}"), group)
        for index, group in _group_rows(rows.router_index):
            add_overlap("worker", ("process", routers[index].name), group)
        for index, group in _group_rows(times.machine_index):
            add_overlap("agent", ("agent", machines[index].machine_id), group)
            for router_index, part in _group_rows(rows.router_index[group]):
                add_overlap(
                    "link", ("link", routers[router_index].name, machines[index].machine_id), group[part]
                )
        # A stall at either end also makes the link look silent.
        evidence["link"] = np.maximum(evidence["link"] - evidence["agent"] - evidence["worker"], 0.0)
        return evidence

    def _measure_lost_time(self, times: RecordArray) -> Times:
        lost_s = np.zeros(len(times))
        for index, group in _group_rows(times.machine_index):
            source = ("lost", self._machines[index].machine_id)
            lost_s[group] = self._stalls.measure_overlap(
                source, times.first_token_s[group], times.finish_s[group]
            )
        return np.nan_to_num(lost_s)

    def _count_by_host(self, causes: NDArray[np.intp], rows: RecordArray, times: RecordArray) -> None:
        metadata = self._run.metadata
        machine_hosts = [machine.host for machine in self._machines]
        for cause, hosts, indexes in (
            *((cause, machine_hosts, times.machine_index) for cause in ("engine", "agent", "link")),
            ("worker", [router.host for router in metadata.routers], rows.router_index),
            ("generator", metadata.generator_hosts, rows.generator_index),
        ):
            for index, group in _group_rows(indexes[causes == CAUSES.index(cause)]):
                self.counts_by_host[hosts[index]][cause] += len(group)


def _choose_causes(evidence: _Evidence, durations_s: Times, has_fault: Mask) -> NDArray[np.intp]:
    seconds = np.zeros((len(CAUSES), len(durations_s)))
    for cause, values in evidence.items():
        seconds[CAUSES.index(cause)] = np.nan_to_num(values)
    seconds[CAUSES.index("unexplained")] = MIN_EXPLAINED_SHARE * durations_s
    seconds[CAUSES.index("fault"), has_fault] = np.inf
    return np.asarray(seconds.argmax(axis=0))


def _add_evidence(first: _Evidence, second: _Evidence) -> _Evidence:
    return {
        cause: np.nan_to_num(first.get(cause, 0.0)) + np.nan_to_num(second.get(cause, 0.0))
        for cause in first | second
    }


def _group_rows(indexes: NDArray[np.integer]) -> list[tuple[int, NDArray[np.intp]]]:
    """Return each index that is not negative, with the rows that have it."""
    order = np.argsort(indexes, kind="stable")
    values, starts = np.unique(indexes[order], return_index=True)
    groups = zip(values.tolist(), np.split(order, starts[1:]), strict=False)
    return [(value, group) for value, group in groups if value >= 0]
