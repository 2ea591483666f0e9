"""The work of the overflow endpoint, from its engines' logs."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from spotmesh.sim.check.fleet import EngineLog, Machine, read_engine_log
from spotmesh.sim.check.run import Run
from spotmesh.sim.records.engine_log import EngineEvent


class OverflowUse(NamedTuple):
    token_count: int
    stream_s: float
    """Within the scored time."""


def measure_overflow(run: Run, read_log: Callable[[EngineLog], None]) -> OverflowUse:
    token_count, stream_s = 0, 0.0
    for path in (path for item in run.directories for path in item.overflow_directory.glob("*.bin")):
        log = read_engine_log(run, Machine(path.name, "", "", "", "on-demand", -math.inf), path)
        read_log(log)
        token_count += log.token_count
        remaining_s = run.end_s - log.records.time.clip(run.scenario.score_from_s, run.end_s)
        is_start = np.isin(log.records.kind, [EngineEvent.START, EngineEvent.RESUME])
        is_end = np.isin(log.records.kind, [EngineEvent.FINISH, EngineEvent.CANCEL])
        stream_s += float(remaining_s[is_start].sum() - remaining_s[is_end].sum())
    return OverflowUse(token_count, stream_s)
