"""Limits a worker's open streams to what it can serve with short gaps between tokens.

A backlog has two causes. If demand has risen, the worker must stop admitting at once, or every open stream
suffers. If the machine is slow for a few seconds, the usual demand is still best admitted. So the limit
follows the backlog, but stays above the load that the worker has recently sustained.

A worker that refuses most requests cannot meet the demand at any limit. It then keeps CPU time in reserve,
because a saturated core turns every slowdown of the machine into a long gap. The reserve never cuts into the
usual load: retries make most attempts refusals there too, so the worker would never recover.
"""

import math
from collections import deque

TARGET_BACKLOG_S = 0.05
MAX_BACKLOG_S = 0.14
"""A backlog adds to the gap between a stream's tokens, which must stay under 250 ms."""
BACKLOG_SAMPLE_COUNT = 3
"""Only a backlog that persists counts. One pause shows in two samples: as loop lag, then as queued sends."""
CHRONIC_BACKLOG_SHARE = 0.4
"""A worker that is behind for this share of the last 10 s does not sustain its load."""
SUSTAINED_MARGIN = 1.15
MIN_STREAM_LIMIT = 200
PROBING_CPU_SHARE = 0.8
"""Below this, a limit that is reached rises in proportion to the unused CPU time."""
OVERLOAD_CPU_S_PER_FLUSH = 0.1
"""The target while most requests are refused. A machine 2.5 times slower then needs 250 ms per flush."""
REQUEST_COUNT_DECAY = 0.9
"""Per call of record_load(), of which there are 5 per second."""
# Shares per update, of which there are 10 per second.
LIMIT_DECREASE = 0.02
PROBING_INCREASE = 0.004
"""While the limit is reached. It is small because the backlog stays low until the core is saturated."""
PROBING_GAIN = 0.1
OVERLOAD_GAIN = 0.08
RECOVERY_INCREASE = 0.02
SUSTAINED_RISE_SMOOTHING = 0.3
"""Fast, or a worker whose load has just risen from zero would refuse at its first slow second."""
SUSTAINED_CPU_SHARE = 0.9
SUSTAINED_CPU_S_PER_FLUSH = 0.11
"""Above either, the sustained load follows a rise only slowly, so that it stays below the capacity."""
SUSTAINED_SMOOTHING = 0.01
SUSTAINED_DECAY = 0.003
USUAL_SMOOTHING = 0.005


class StreamLimit:
    def __init__(self) -> None:
        self.value = math.inf
        self._sustained_count = 0.0
        self._usual_count = 0.0
        """The mean over about 20 s without refusals. A surge is over before it has moved this much."""
        self._backlog_share = 0.0
        self._backlogs_s = deque([0.0], maxlen=BACKLOG_SAMPLE_COUNT)
        self._cpu_share = 0.0
        self._cpu_s_per_flush = 0.0
        self._excess_refusal_count = 0.0
        """Recent refusals less recent admissions."""

    @property
    def is_near_usual_load(self) -> bool:
        """A worker that refuses at such a limit has become slower. At a higher one, demand has risen."""
        return self.value < SUSTAINED_MARGIN * self._usual_count

    def record_load(
        self, cpu_share: float, flush_interval_s: float, admitted_count: int, refused_count: int
    ) -> None:
        """Take the CPU share and the request counts since the previous call."""
        self._cpu_share, self._cpu_s_per_flush = cpu_share, cpu_share * flush_interval_s
        self._excess_refusal_count *= REQUEST_COUNT_DECAY
        self._excess_refusal_count += refused_count - admitted_count

    def update_value(self, open_count: int, backlog_s: float) -> None:
        self._backlogs_s.append(backlog_s)
        persistent_backlog_s = min(self._backlogs_s)
        is_reached = open_count > 0.95 * self.value
        is_behind = persistent_backlog_s > TARGET_BACKLOG_S
        self._backlog_share += SUSTAINED_SMOOTHING * (is_behind - self._backlog_share)
        if persistent_backlog_s >= MAX_BACKLOG_S:
            self._sustained_count *= 1 - (LIMIT_DECREASE if is_reached else SUSTAINED_DECAY)
        elif is_behind and self._backlog_share > CHRONIC_BACKLOG_SHARE:
            self._sustained_count *= 1 - SUSTAINED_DECAY
        elif not is_reached:
            has_reserve = (
                self._cpu_share < SUSTAINED_CPU_SHARE and self._cpu_s_per_flush < SUSTAINED_CPU_S_PER_FLUSH
            )
            is_rising = open_count > self._sustained_count and has_reserve and not is_behind
            smoothing = SUSTAINED_RISE_SMOOTHING if is_rising else SUSTAINED_SMOOTHING
            self._sustained_count += smoothing * (open_count - self._sustained_count)
            self._usual_count += USUAL_SMOOTHING * (open_count - self._usual_count)

        increase = self._compute_increase(backlog_s)
        if open_count > (1 + LIMIT_DECREASE) * self.value and not is_behind:
            # The CPU share does not reflect the earlier decreases until more streams have ended.
            increase = max(0.0, increase)
        if is_reached and increase < 0:
            self._sustained_count *= 1 + increase

        if is_behind:
            self.value = min(self.value, open_count) * (1 - LIMIT_DECREASE)
        elif is_reached:
            self.value *= 1 + increase
        else:
            self.value *= 1 + RECOVERY_INCREASE
        self.value = max(self.value, SUSTAINED_MARGIN * self._sustained_count + MIN_STREAM_LIMIT)

    def _compute_increase(self, backlog_s: float) -> float:
        """Return the relative change of a limit that is reached."""
        increase = PROBING_INCREASE + PROBING_GAIN * max(0.0, PROBING_CPU_SHARE - self._cpu_share)
        increase *= max(0.0, 1 - backlog_s / TARGET_BACKLOG_S)
        if self._excess_refusal_count <= 0 or self.is_near_usual_load:
            return increase
        return min(increase, OVERLOAD_GAIN * (1 - self._cpu_s_per_flush / OVERLOAD_CPU_S_PER_FLUSH))
