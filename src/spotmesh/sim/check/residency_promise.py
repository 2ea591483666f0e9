"""No prompt of a client with a residency limit is processed outside its geography."""

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.exposure import Mask
from spotmesh.sim.check.fleet import EngineLog
from spotmesh.sim.check.histories import History, describe_attempts
from spotmesh.sim.check.report import MAX_EXAMPLES, ReportFields, Violations
from spotmesh.sim.check.run import RecordArray, Run
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.history import Flag

MISDIRECTED_STATUS = 421


class ResidencyPromise:
    def __init__(self, run: Run, violations: Violations) -> None:
        self._run = run
        self._violations = violations
        self._geographies = run.scenario.geographies
        self._prompt_count = self._completed_count = 0

    def add_engine_log(self, log: EngineLog) -> None:
        """A machine without a region is the overflow endpoint."""
        scenario, machine = self._run.scenario, log.machine
        geography = (
            scenario.regions[machine.region].geography if machine.region else scenario.overflow_geography
        )
        prompts = log.records[log.records.kind == EngineEvent.RESIDENT_PROMPT]
        self._prompt_count += len(prompts)
        leaks = prompts[np.array(self._geographies)[prompts.delay_s.astype(int)] != geography]
        examples = [
            f"request {leak.request_key:016x}, limited to {self._geographies[int(leak.delay_s)]}, reached "
            f"{machine.machine_id} in {geography} at {leak.time:.3f} s"
            for leak in leaks[:MAX_EXAMPLES]
        ]
        self._violations.add(
            "residency", "an engine outside the geography got a prompt", examples, len(leaks)
        )

    def add_history(self, history: History) -> None:
        run, attempts = self._run, history.attempts
        router_origins = np.array(
            [
                self._geographies.index(run.scenario.regions[each.region].geography)
                for each in run.metadata.routers
            ]
        )
        is_resident = history.has_flag(Flag.RESIDENT)
        self._completed_count += int(np.count_nonzero(is_resident & history.has_flag(Flag.MARKED_COMPLETE)))

        def is_served_outside(rows: RecordArray, origin_indexes: NDArray[np.uint16]) -> Mask:
            is_outside = router_origins[rows.router_index] != origin_indexes
            return np.asarray(is_outside & ~np.isin(rows.status, (0, MISDIRECTED_STATUS)))

        # An attempt that reconnected has the router of its first exchange, and the status of the whole.
        exchanges = history.exchanges
        has_reconnected = history.has_exchange(np.ones(len(exchanges), bool))
        mask = history.has_exchange(
            is_served_outside(exchanges, attempts.origin_index[exchanges.attempt_index])
        )
        mask = is_resident & (mask | (is_served_outside(attempts, attempts.origin_index) & ~has_reconnected))
        clause = f"a router outside the geography did not answer {MISDIRECTED_STATUS}"
        self._violations.add("residency", clause, describe_attempts(run, history, mask), int(mask.sum()))

    def finish(self) -> ReportFields:
        """Call after all logs and histories. Logs without the prompts would prove nothing."""
        if self._completed_count and not self._prompt_count:
            self._run.problems.append("no engine's log has a prompt of the clients with a residency limit")
        return {"resident_prompts": self._prompt_count}
