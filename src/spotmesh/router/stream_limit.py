"""Limits a worker's open streams to what it can serve with short gaps between tokens.

A backlog has two causes. If demand has risen, the worker must stop admitting at once, or every open stream
suffers. If the machine is slow for a few seconds, the usual demand is still best admitted. So the limit
follows the backlog, but stays above the load that the worker has recently sustained.
"""

import math
from collections import deque

TARGET_BACKLOG_S = 0.05
MAX_BACKLOG_S = 0.14
"""A backlog adds to the gap between a stream's tokens, which must stay under 250 ms."""
BACKLOG_SAMPLE_COUNT = 2
"""Only a backlog that persists counts, so that one scheduling delay changes nothing."""
CHRONIC_BACKLOG_SHARE = 0.4
"""A worker that is behind for this share of the last 10 s does not sustain its load."""
SUSTAINED_MARGIN = 1.1
MIN_STREAM_LIMIT = 200
# Shares per update, of which there are 10 per second.
LIMIT_DECREASE = 0.02
PROBING_INCREASE = 0.004
"""While the limit is reached. It is small because the backlog stays low until the core is saturated."""
RECOVERY_INCREASE = 0.02
SUSTAINED_RISE_SMOOTHING = 0.1
"""Fast, or a worker whose load has just risen from zero would refuse at its first slow second."""
SUSTAINED_SMOOTHING = 0.01
SUSTAINED_DECAY = 0.003


class StreamLimit:
    def __init__(self) -> None:
        self.value = math.inf
        self._sustained_count = 0.0
        self._backlog_share = 0.0
        self._backlogs_s = deque([0.0], maxlen=BACKLOG_SAMPLE_COUNT)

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
            is_rising = open_count > self._sustained_count and not is_behind
            smoothing = SUSTAINED_RISE_SMOOTHING if is_rising else SUSTAINED_SMOOTHING
            self._sustained_count += smoothing * (open_count - self._sustained_count)

        if is_behind:
            self.value = min(self.value, open_count) * (1 - LIMIT_DECREASE)
        elif is_reached:
            self.value *= 1 + PROBING_INCREASE * max(0.0, 1 - backlog_s / TARGET_BACKLOG_S)
        else:
            self.value *= 1 + RECOVERY_INCREASE
        self.value = max(self.value, SUSTAINED_MARGIN * self._sustained_count + MIN_STREAM_LIMIT)
