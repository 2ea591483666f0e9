"""How much of any interval each process was stalled, and each link silent."""

from collections import defaultdict
from collections.abc import Hashable, Iterable

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.fleet import EngineLog
from spotmesh.sim.check.run import Run, parse_binary_records
from spotmesh.sim.engine_decoder import MAX_CATCH_UP_S
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.files import read_bytes
from spotmesh.sim.records.stall_log import RECORD_FIELDS, compute_link_key

Times = NDArray[np.float64]


class _Timeline:
    """The intervals of one process or link, which do not overlap."""

    def __init__(self, end_times_s: Times, durations_s: Times) -> None:
        edges_s = np.column_stack((end_times_s - durations_s, end_times_s)).ravel()
        self._edges_s = np.maximum.accumulate(edges_s)
        self._totals_s = np.repeat(np.concatenate(([0.0], np.cumsum(np.diff(self._edges_s)[::2]))), 2)[1:-1]

    def measure_overlap(self, starts_s: Times, ends_s: Times) -> Times:
        start_totals_s, end_totals_s = np.interp([starts_s, ends_s], self._edges_s, self._totals_s)
        return np.asarray(end_totals_s - start_totals_s)


class StallIndex:
    """A source is ("process", name), ("link", router name, machine ID), or ("agent" or "lost", machine ID).

    "lost" has the parts of an agent's stalls that its engine did not make up for.
    """

    def __init__(self, run: Run) -> None:
        self._timelines: defaultdict[Hashable, list[_Timeline]] = defaultdict(list)
        self.totals_s: defaultdict[str, Times] = defaultdict(lambda: np.zeros(2))
        """By process name: the time in stalls, and the CPU time within it."""
        machine_ids = defaultdict(list)
        for record in run.addresses:
            machine_ids[compute_link_key(record.address)].append(record.machine_id)
        for path in (path for item in run.directories for path in item.stalls_directory.glob("*.*.bin")):
            name = path.name.rsplit(".", 2)[0]
            records = parse_binary_records(read_bytes(path), RECORD_FIELDS)
            records = records[records.end_time > run.metadata.start_time]
            for link_key in np.unique(records.link_key).tolist():
                rows = records[records.link_key == link_key]
                sources = [("link", name, item) for item in machine_ids[link_key]]
                end_times_s = rows.end_time - run.metadata.start_time
                self._add_timeline(sources if link_key else [("process", name)], end_times_s, rows.duration_s)
                if not link_key:
                    self.totals_s[name] += rows.duration_s.sum(), rows.cpu_s.sum()

    def add_engine_log(self, log: EngineLog) -> None:
        rows, machine_id = log.records[log.records.kind == EngineEvent.STALL], log.machine.machine_id
        self._add_timeline([("agent", machine_id)], rows.time, rows.delay_s)
        rows = rows[rows.delay_s > MAX_CATCH_UP_S]
        self._add_timeline([("lost", machine_id)], rows.time, rows.delay_s - MAX_CATCH_UP_S)

    def measure_overlap(self, source: Hashable, starts_s: Times, ends_s: Times) -> Times:
        """Of a router's workers, take the one that was stalled for longest."""
        overlaps_s = [item.measure_overlap(starts_s, ends_s) for item in self._timelines.get(source, ())]
        return np.asarray(np.max([np.zeros(len(starts_s)), *overlaps_s], axis=0))

    def _add_timeline(self, sources: Iterable[Hashable], end_times_s: Times, durations_s: Times) -> None:
        if len(end_times_s):
            timeline = _Timeline(end_times_s, durations_s)
            for source in sources:
                self._timelines[source].append(timeline)
