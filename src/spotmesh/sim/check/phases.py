"""The phases of typical and of slow requests."""

import math

import numpy as np

from spotmesh.sim.check.report import PhaseFigures
from spotmesh.sim.check.run import RecordArray, Run

SLOWEST_SHARE = 0.01


def summarize_phases(run: Run, attempts: RecordArray, times: RecordArray) -> dict[str, PhaseFigures]:
    """attempts are complete first attempts, and times are their engines' (find_engine_times)."""
    is_logged = ~np.isnan(times.start_s + times.finish_s)
    attempts, times = attempts[is_logged], times[is_logged]
    if not len(attempts):
        return {}
    rated_s = (attempts.output_tokens - 1) / run.scenario.replica.tokens_per_s
    phases_s = {
        "generator": attempts.send_s,
        "client_to_agent": times.start_s - times.agent_wait_s - attempts.due_s - attempts.send_s,
        "agent_queue": times.agent_wait_s,
        "engine_queue": times.queue_wait_s,
        "prefill": times.first_token_s - times.start_s - times.queue_wait_s,
        "first_token_to_client": attempts.due_s + attempts.first_content_s - times.first_token_s,
        "rated_generation": rated_s,
        "extra_generation": times.finish_s - times.first_token_s - rated_s,
        "marker_to_client": attempts.due_s + attempts.end_s - times.finish_s,
    }
    count = math.ceil(SLOWEST_SHARE * len(attempts))
    slowest_starts = np.argsort(attempts.first_content_s)[-count:]
    slowest_ends = np.argsort(attempts.end_s - rated_s)[-count:]
    return {
        name: PhaseFigures(
            typical_s=round(float(np.median(values_s)), 4),
            slowest_first_token_s=round(float(values_s[slowest_starts].mean()), 4),
            slowest_end_s=round(float(values_s[slowest_ends].mean()), 4),
        )
        for name, values_s in phases_s.items()
    }
