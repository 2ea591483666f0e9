"""When chosen attempts reached an engine, and had their first and last tokens there."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.exposure import CLOCK_TOLERANCE_S, Mask, join_keys
from spotmesh.sim.check.fleet import Machine, read_engine_logs
from spotmesh.sim.check.run import RecordArray, Run
from spotmesh.sim.records.engine_log import RECORD_FIELDS, EngineEvent

_TIME_FIELDS = (
    "start_s",
    "agent_wait_s",
    "queue_wait_s",
    "first_token_s",
    "resume_s",
    "finish_s",
    "slowdown_s",
    "slow_flush_s",
    "flush_interval_s",
)
_FILTER_SHIFT = 38
_RECORD_FIELDS = [*RECORD_FIELDS, ("machine_index", "i4")]


def find_engine_times(
    run: Run, machines: list[Machine], attempts: RecordArray, until_s: NDArray[np.float64]
) -> RecordArray:
    """Return a record for each attempt. A time or wait that no log has is NaN.

    start_s, the waits and first_token_s are of the engine that had the first token, and finish_s and
    slowdown_s of the last. machine_index (or -1) and resume_s are of the last start before until_s,
    and slow_flush_s and flush_interval_s of the last SLOW_FLUSH before it.
    """
    records = _read_records(run, machines, attempts.request_key)
    indexes, record_indexes = join_keys(np.ascontiguousarray(records.request_key), attempts.request_key)
    records = records.take(record_indexes)
    sent_s, end_s = attempts.due_s + attempts.send_s, attempts.due_s + attempts.end_s
    is_within = (sent_s[indexes] - CLOCK_TOLERANCE_S <= records.time) & (
        records.time <= end_s[indexes] + CLOCK_TOLERANCE_S
    )
    times = np.zeros(len(attempts), [*((name, "f8") for name in _TIME_FIELDS), ("machine_index", "i4")])
    times[list(_TIME_FIELDS)], times["machine_index"] = np.nan, -1

    def copy_last(mask: Mask, step: int = 1, **fields: str) -> None:
        """Each attempt's records are in order of time. With step -1, copy from its first record."""
        rows = np.flatnonzero(mask & is_within)[::step]
        for name, record_field in fields.items():
            times[name][indexes[rows]] = records[record_field][rows]

    is_resume = records.kind == EngineEvent.RESUME
    is_start = is_resume | (records.kind == EngineEvent.START)
    copy_last(records.kind == EngineEvent.FIRST_TOKEN, -1, first_token_s="time", agent_wait_s="delay_s")
    is_early = records.time <= times["first_token_s"][indexes]
    copy_last(is_start & is_early, start_s="time")
    copy_last((is_start | (records.kind == EngineEvent.KV_WAIT)) & is_early, queue_wait_s="delay_s")
    copy_last(records.kind == EngineEvent.FINISH, finish_s="time", slowdown_s="delay_s")
    copy_last(is_start & (records.time <= until_s[indexes]), machine_index="machine_index")
    copy_last(is_resume & (records.time <= until_s[indexes]), resume_s="time")
    is_slow_flush = (records.kind == EngineEvent.SLOW_FLUSH) & (records.time <= until_s[indexes])
    copy_last(is_slow_flush, slow_flush_s="time", flush_interval_s="delay_s")
    return times.view(np.recarray)


def _read_records(run: Run, machines: list[Machine], request_keys: NDArray[np.uint64]) -> RecordArray:
    """Return the records of request_keys and a few others, sorted by key and time."""
    machine_indexes = {machine.machine_id: index for index, machine in enumerate(machines)}
    parts = [np.zeros(0, _RECORD_FIELDS)]
    # A table of the keys' first bits is far faster than a search. The caller's join drops its false matches.
    is_candidate = np.zeros(1 << 64 - _FILTER_SHIFT, bool)
    is_candidate[request_keys >> _FILTER_SHIFT] = True
    # The first pass has already noted the logs' problems.
    for log in read_engine_logs(replace(run, problems=[]), machines) if len(request_keys) else ():
        rows = log.records.compress(is_candidate[log.records.request_key >> _FILTER_SHIFT])
        part = np.zeros(len(rows), _RECORD_FIELDS)
        part[[name for name, _ in RECORD_FIELDS]] = rows
        part["machine_index"] = machine_indexes[log.machine.machine_id]
        parts.append(part)
    records = np.concatenate(parts)
    return records.take(np.lexsort((records["time"], records["request_key"]))).view(np.recarray)
