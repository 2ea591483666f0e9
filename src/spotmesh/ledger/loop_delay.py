"""Measures how late a server's event loop runs its timers.

The delay includes every cause of a CPU shortage: load, steal time, other processes and a quota. A standby has
far less load than a writer, so its delay is only a lower bound of the delay that it would have as the writer.
"""

import math
import statistics
from collections import deque

SAMPLE_DURATION_S = 1.0
WINDOW_SAMPLE_COUNT = 5
"""Their median ignores one pause of any length, and a takeover's backlog of up to two samples."""
WRITER_DELAY_HALF_LIFE_S = 120.0
"""A host's load changes, so a server that was a slow writer becomes a candidate again."""


class LoopDelay:
    def __init__(self) -> None:
        self._samples_s: deque[float] = deque(maxlen=WINDOW_SAMPLE_COUNT)
        self._tick_delays_s: list[float] = []
        self._sample_duration_s = 0.0
        self._writer_sample_count = 0
        self._past_writer_delay_s = 0.0

    @property
    def current_s(self) -> float:
        return statistics.median(self._samples_s or [0.0])

    @property
    def writer_s(self) -> float:
        """current_s, or 0 unless this server was the writer for the whole window."""
        return self.current_s if self._writer_sample_count >= WINDOW_SAMPLE_COUNT else 0.0

    @property
    def expected_writer_s(self) -> float:
        """The delay to expect if this server becomes the writer. Unlike current_s, it counts every pause."""
        if len(self._samples_s) < WINDOW_SAMPLE_COUNT:
            return math.inf
        return max(statistics.fmean(self._samples_s), self._past_writer_delay_s)

    def assume_writer_delay(self, delay_s: float) -> None:
        """delay_s applies until this server has been the writer for a whole window."""
        self._past_writer_delay_s = delay_s

    def record_tick(self, interval_s: float, elapsed_s: float, is_writer: bool) -> None:
        """A timer of interval_s has run after elapsed_s."""
        self._tick_delays_s.append(max(0.0, elapsed_s - interval_s))
        self._sample_duration_s += elapsed_s
        self._past_writer_delay_s *= 0.5 ** (elapsed_s / WRITER_DELAY_HALF_LIFE_S)
        if self._sample_duration_s >= SAMPLE_DURATION_S:
            self._samples_s.append(statistics.fmean(self._tick_delays_s))
            self._tick_delays_s, self._sample_duration_s = [], 0.0
            self._writer_sample_count = self._writer_sample_count + 1 if is_writer else 0
            if self._writer_sample_count >= WINDOW_SAMPLE_COUNT:
                self._past_writer_delay_s = self.current_s
