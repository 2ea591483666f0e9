"""Chooses how long agents batch tokens for one worker. Fewer sends are the only large saving of CPU time."""

STEP_COUNT = 5
BUSY_CPU_SHARE = 0.6
BUSY_BACKLOG_S = 0.02
SATURATED_CPU_SHARE = 0.8
SATURATED_BACKLOG_S = 0.05
"""The last step leaves the least room for a stall within a 250 ms gap, so it waits for saturation."""
HYSTERESIS = 0.85
SAMPLES_BEFORE_STEP_DOWN = 15


class BatchingController:
    def __init__(self, max_interval_s: float) -> None:
        self._max_interval_s = max_interval_s
        self._step = 0
        self._idle_sample_count = 0
        self._previous_sample = (0.0, 0.0)

    def update_interval_s(self, cpu_share: float, backlog_s: float) -> float:
        """Take one sample. A worker that competes for its core has a backlog at a low cpu_share."""
        # One sample alone may be a stall of the machine, which batching would not have prevented.
        previous_cpu_share, previous_backlog_s = self._previous_sample
        self._previous_sample = (cpu_share, backlog_s)
        lasting_sample = min(cpu_share, previous_cpu_share), min(backlog_s, previous_backlog_s)
        if self._step < STEP_COUNT and _is_busy(self._step, *lasting_sample):
            self._step += 1
            self._idle_sample_count = 0
        elif self._step:
            # The number of sends is inversely proportional to the interval.
            growth = self._step / max(1, self._step - 1) / HYSTERESIS
            if _is_busy(self._step - 1, *(value * growth for value in lasting_sample)):
                self._idle_sample_count = 0
            else:
                self._idle_sample_count += 1
            if self._idle_sample_count == SAMPLES_BEFORE_STEP_DOWN:
                self._step -= 1
                self._idle_sample_count = 0
        return self._max_interval_s * self._step / STEP_COUNT


def _is_busy(step: int, cpu_share: float, backlog_s: float) -> bool:
    """Return whether this load at `step` calls for the next step."""
    if step == STEP_COUNT - 1:
        return cpu_share > SATURATED_CPU_SHARE or backlog_s > SATURATED_BACKLOG_S
    return cpu_share > BUSY_CPU_SHARE or backlog_s > BUSY_BACKLOG_S
