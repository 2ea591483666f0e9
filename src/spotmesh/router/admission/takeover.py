"""Separates the streams that a worker takes over from another router from a surge of demand. No I/O."""

import math
from collections import deque

from spotmesh.router.admission.cost_meter import WINDOW_TICK_COUNT, Costs
from spotmesh.router.admission.fair_share import HISTORY_WINDOW_S


class Takeover:
    def __init__(self) -> None:
        self.reconnect_count = 0
        """In the current tick."""
        self._reconnect_counts: deque[int] = deque(maxlen=WINDOW_TICK_COUNT)
        self._stream_count = 0.0
        """Fades over the time in which the worker's baseline learns the demand of their clients."""
        self._previous_open_count = 0

    def discount_tick(self, costs: Costs, demand_count: float) -> tuple[Costs, float]:
        """Return both arguments without the share of reconnects, each of which costs about one request."""
        # A client that reconnects to the same worker adds no stream.
        added_count = min(self.reconnect_count, max(0, costs.stream_count - self._previous_open_count))
        decay = math.exp(-costs.last_tick_s / (2 * HISTORY_WINDOW_S))
        self._stream_count = self._stream_count * decay + added_count
        self._reconnect_counts.append(self.reconnect_count)
        self.reconnect_count, self._previous_open_count = 0, costs.stream_count
        request_count = costs.admission_rate * costs.duration_s + 1
        request_share = request_count / (request_count + sum(self._reconnect_counts))
        return (
            costs._replace(request_cpu_share=request_share * costs.request_cpu_share),
            max(0.0, demand_count - self._stream_count),
        )
