"""A rejected design: the flush interval and the admission rate follow the standing delay, as in CoDel.

It needs no cost model, but a delay appears only once the core is saturated.
journal/decisions/overload-control.md has the comparison.
`python -m experiments.overload` appends this file to a copy of router/admission/decision.py.
"""

import math
from collections import deque

from spotmesh.router.admission import decision as admission
from spotmesh.router.admission.worker_capacity import (
    MAX_FLUSH_INTERVAL_S,
    RATED_REQUESTS_PER_S,
    CapacityModel,
)

SURGE_DELAY_S = 0.03
"""What a gap of 250 ms leaves beside the longest smooth interval and a token's own interval."""
SLOW_DELAY_S = 0.4
DELAY_TICK_COUNT = 3
DECREASE_FACTOR = 0.8
INCREASE_PER_TICK = 20
SHORTENING_TICK_COUNT = 20


class DelayLimit(CapacityModel):
    """Keeps only the model's baseline of sustained streams."""

    def __init__(self, token_interval_s):
        super().__init__(token_interval_s)
        self._unchanged_tick_count = 0
        self._delays_s = deque([0.0], maxlen=DELAY_TICK_COUNT)

    def update(self, costs, demand_count, backlog_s, is_refusing):
        self._delays_s.append(backlog_s)
        delay_s = min(self._delays_s)
        self._update_baseline(demand_count, is_refusing)
        self.load = max(delay_s / SURGE_DELAY_S, self.flush_interval_s / (self.smooth_interval_s or math.inf))
        if delay_s > (SURGE_DELAY_S if self.is_surge else SLOW_DELAY_S):
            rate = DECREASE_FACTOR * min(self.max_admission_rate, costs.admission_rate)
            self.max_admission_rate = max(rate, 0 if self.is_surge else RATED_REQUESTS_PER_S)
        else:
            self.max_admission_rate += INCREASE_PER_TICK
        if self.smooth_interval_s:
            self._update_flush_interval(delay_s)

    def _update_flush_interval(self, delay_s):
        self._unchanged_tick_count += 1
        if delay_s > SURGE_DELAY_S:
            max_interval_s = self.smooth_interval_s if self.is_surge else MAX_FLUSH_INTERVAL_S
            self.flush_interval_s = min(max_interval_s, self.flush_interval_s + self._token_interval_s)
            self._unchanged_tick_count = 0
        elif self._unchanged_tick_count >= SHORTENING_TICK_COUNT:
            self.flush_interval_s = max(0.0, self.flush_interval_s - self._token_interval_s)
            self._unchanged_tick_count = 0


class Admission(admission.Admission):
    def __init__(self, config, *arguments):
        super().__init__(config, *arguments)
        self.capacity = DelayLimit(1 / config.replica.tokens_per_s)
