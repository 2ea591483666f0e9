"""Chooses how long agents batch tokens for one worker. Fewer sends are the only large saving of CPU time."""

from collections import deque

STEP_COUNT = 5
BUSY_RUNNABLE_SHARE = 0.6
"""Includes the wait for a CPU, which on an oversubscribed machine rises long before the backlog does."""
BUSY_BACKLOG_S = 0.02
BUSY_SAMPLE_COUNT = 2
"""One sample alone may be a stall of the machine, which batching would not have prevented."""
SATURATED_CPU_SHARE = 0.85
SATURATED_BACKLOG_S = 0.05
SATURATED_SAMPLE_COUNT = 5
"""The last step leaves the least room for a stall within a 250 ms gap, so it waits for lasting saturation.
Until then the send queue merges tokens as far as necessary."""
LAST_STEP_SEND_SHARE = 0.5
"""Of the CPU time. The rest does not grow at a shorter interval."""
HYSTERESIS = 0.85
SAMPLES_BEFORE_STEP_DOWN = 15


class BatchingController:
    def __init__(self, max_interval_s: float) -> None:
        self._max_interval_s = max_interval_s
        self._step = 0
        self._idle_sample_count = 0
        self._samples = deque([(0.0, 0.0, 0.0)], maxlen=SATURATED_SAMPLE_COUNT)

    def update_interval_s(self, cpu_share: float, backlog_s: float, wait_share: float = 0.0) -> float:
        """Take one sample. wait_share is the share of the time that the worker spent in a run queue."""
        self._samples.append((cpu_share, cpu_share + wait_share, backlog_s))
        if self._step < STEP_COUNT and self._is_busy(self._step):
            self._step += 1
            self._idle_sample_count = 0
        elif self._step:
            # The number of sends is inversely proportional to the interval.
            growth = self._step / max(1, self._step - 1)
            if self._step == STEP_COUNT:
                growth = 1 + (growth - 1) * LAST_STEP_SEND_SHARE
            if self._is_busy(self._step - 1, growth / HYSTERESIS):
                self._idle_sample_count = 0
            else:
                self._idle_sample_count += 1
            if self._idle_sample_count == SAMPLES_BEFORE_STEP_DOWN:
                self._step -= 1
                self._idle_sample_count = 0
        return self._max_interval_s * self._step / STEP_COUNT

    def _is_busy(self, step: int, load_factor: float = 1.0) -> bool:
        """Return whether the recent load, multiplied by load_factor, calls for the step after `step`."""
        if step == STEP_COUNT - 1:
            return all(
                cpu_share * load_factor > SATURATED_CPU_SHARE or backlog_s * load_factor > SATURATED_BACKLOG_S
                for cpu_share, _, backlog_s in self._samples
            )
        return all(
            runnable_share * load_factor > BUSY_RUNNABLE_SHARE or backlog_s * load_factor > BUSY_BACKLOG_S
            for _, runnable_share, backlog_s in list(self._samples)[-BUSY_SAMPLE_COUNT:]
        )
